package dev.braid.lab.plan;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Lays a scenario over the one it extends, and over the defaults. Objects merge, and lists replace. */
public final class ScenarioFile {
    private static final int MOST_BASES = 8;
    private static final JsonMapper READER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .build();

    private ScenarioFile() {}

    /** Each setting is like {@code probes.count=100}. A file that gives no seed gets a fresh one. */
    public static Scenario read(Path file, List<String> settings) throws IOException {
        ObjectNode own = withBases(file, 0);
        if (!own.has("seed")) own.put("seed", new SecureRandom().nextInt(Integer.MAX_VALUE));
        return finish(own, settings);
    }

    /** The text or a setting must give the seed, so that a test is the same in every run. */
    public static Scenario parse(String yaml, List<String> settings) throws IOException {
        return finish(tree(yaml), settings);
    }

    private static Scenario finish(ObjectNode own, List<String> settings) throws IOException {
        ObjectNode all = merge(tree(LabFiles.resource("defaults.yaml")), own);
        for (String setting : settings) merge(all, asTree(setting));
        require(all.has("seed"), "it needs a seed");
        all.set("steps", unrolled(all.path("steps")));
        try {
            return checked(READER.treeToValue(all, Scenario.class));
        } catch (JsonProcessingException e) {
            throw new IOException("bad scenario: " + e.getOriginalMessage(), e);
        }
    }

    /** A step with {@code every} stands for one each so many seconds, from its time up to {@code until}. */
    private static ArrayNode unrolled(JsonNode written) throws IOException {
        var steps = new ArrayList<JsonNode>();
        var repeats = new ArrayList<JsonNode>();
        for (JsonNode step : written) {
            if (!(step instanceof ObjectNode model && model.has("every"))) {
                steps.add(step);
                continue;
            }
            double every = model.remove("every").asDouble();
            require(every > 0 && model.has("until"), "a step that repeats needs every and until");
            double until = model.remove("until").asDouble();
            for (double at = model.path("at").asDouble(); at < until; at += every)
                repeats.add(model.deepCopy().put("at", at));
        }
        steps.addAll(repeats);
        if (!repeats.isEmpty())
            steps.sort(Comparator.comparingDouble(step -> step.path("at").asDouble()));
        return LabFiles.YAML.createArrayNode().addAll(steps);
    }

    private static Scenario checked(Scenario scenario) throws IOException {
        int batchMs = scenario.probes().batchMs();
        require(scenario.duration() > 0 && scenario.warmUp() >= 0, "duration must be above 0");
        require(batchMs >= 1 && batchMs <= 10_000, "probes.batch_ms must be from 1 to 10,000");
        int failoverMs = scenario.probes().failoverMs();
        require(failoverMs >= 1 && failoverMs <= 5000, "probes.failover_ms must be from 1 to 5,000");
        Scenario.Churn churn = scenario.probes().churn();
        require(
                churn.diePct() + churn.dropOutPct() + churn.joinPct() <= 100.0 / 3,
                "probes.churn may take a third of the probes at most");
        require(scenario.probes().count() > 0, "probes.count must be above 0");
        require(
                scenario.data().prefixes() > 0 && scenario.data().prefixes() <= 8_000_000,
                "data.prefixes must be from 1 to 8 million");
        require(scenario.consoles().count() > 0 && scenario.consoles().sites() > 0, "there must be a console");
        require(scenario.cluster().nodesPerSite() > 0, "cluster.nodes_per_site must be above 0");
        require(scenario.cluster().probesPerTrio() > 0, "cluster.probes_per_trio must be above 0");
        require(scenario.probes().ramp().steps() > 0, "probes.ramp.steps must be above 0");
        for (Scenario.Phase phase : scenario.phases().values()) {
            require(phase.from() < phase.until(), "a phase must end after it starts");
            require(
                    phase.against() == null || scenario.phases().containsKey(phase.against()),
                    "no phase is named " + phase.against());
            require(
                    phase.query() == null
                            || CheckedQuery.standing(scenario).stream()
                                    .anyMatch(query -> query.name().equals(phase.query())),
                    "no query is named " + phase.query());
        }
        return scenario;
    }

    private static void require(boolean holds, String rule) throws IOException {
        if (!holds) throw new IOException("bad scenario: " + rule);
    }

    private static ObjectNode withBases(Path file, int depth) throws IOException {
        require(depth < MOST_BASES, file + " extends itself");
        ObjectNode own = tree(Files.readString(file));
        JsonNode base = own.remove("extends");
        return base == null ? own : merge(withBases(file.resolveSibling(base.asText()), depth + 1), own);
    }

    private static ObjectNode asTree(String setting) throws IOException {
        String[] sides = setting.split("=", 2);
        require(sides.length == 2, "a setting looks like probes.count=100, not " + setting);
        JsonNode value = LabFiles.YAML.readTree(sides[1]);
        for (String key : List.of(sides[0].split("\\.")).reversed())
            value = LabFiles.YAML.createObjectNode().set(key, value);
        return (ObjectNode) value;
    }

    private static ObjectNode tree(String yaml) throws IOException {
        if (LabFiles.YAML.readTree(yaml) instanceof ObjectNode object) return object;
        throw new IOException("bad scenario: it must be a YAML mapping");
    }

    private static ObjectNode merge(ObjectNode base, ObjectNode over) {
        for (var entry : over.properties()) {
            if (base.get(entry.getKey()) instanceof ObjectNode inner && entry.getValue() instanceof ObjectNode more)
                merge(inner, more);
            else base.set(entry.getKey(), entry.getValue());
        }
        return base;
    }
}
