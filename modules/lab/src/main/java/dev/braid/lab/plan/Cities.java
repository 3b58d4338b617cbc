package dev.braid.lab.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Real places for sites, on five continents. */
final class Cities {
    record City(String code, String region, double latitude, double longitude) {}

    private Cities() {}

    /** The named cities, or else as many as the scenario asks for, from each region in turn. */
    static List<City> of(Scenario.Cluster cluster) throws IOException {
        List<City> known = LabFiles.resource("cities.txt")
                .lines()
                .map(line -> line.split(" +"))
                .map(cells -> new City(cells[0], cells[1], Double.parseDouble(cells[2]), Double.parseDouble(cells[3])))
                .toList();
        if (cluster.cities().isEmpty())
            return IntStream.range(0, cluster.sites())
                    .mapToObj(i -> suburb(known.get(i % known.size()), i / known.size()))
                    .toList();
        var named = new ArrayList<City>();
        for (String code : cluster.cities())
            named.add(known.stream()
                    .filter(city -> city.code().equals(code))
                    .findFirst()
                    .orElseThrow(() -> new IOException("bad scenario: the lab knows no city " + code)));
        return named;
    }

    private static City suburb(City city, int number) {
        if (number == 0) return city;
        return new City(city.code() + (number + 1), city.region(), city.latitude(), city.longitude() + number / 2.0);
    }
}
