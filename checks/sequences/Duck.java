import com.fasterxml.jackson.databind.ObjectMapper;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;

/** The build's own DuckDB, for scripts. Each line in is SQL as a JSON string, and each line out is its rows, or an error's text. */
void main() throws Exception {
    var json = new ObjectMapper();
    var duck = DriverManager.getConnection("jdbc:duckdb:");
    while (IO.readln() instanceof String line)
        try (var statement = duck.createStatement()) {
            var all = new ArrayList<Object[]>();
            if (statement.execute(json.readValue(line, String.class)))
                for (var rows = statement.getResultSet(); rows.next(); ) {
                    all.add(new Object[rows.getMetaData().getColumnCount()]);
                    for (int i = 0; i < all.getLast().length; i++) all.getLast()[i] = rows.getObject(i + 1);
                }
            IO.println(json.writeValueAsString(all));
        } catch (SQLException e) {
            IO.println(json.writeValueAsString(e.getMessage()));
        }
}
