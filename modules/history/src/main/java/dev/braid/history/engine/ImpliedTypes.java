package dev.braid.history.engine;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.job.ValueType;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the types that a question's parameters and quoted numbers get from their places, by asking DuckDB's binder. */
record ImpliedTypes(Database database, Syntax syntax) {
    private static final int MOST_SINGLE_TRIES = 100;
    private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/", "//", "%");
    private static final Pattern NUMBER =
            Pattern.compile("\\s*[+-]?(\\d{1,99}(\\.\\d{0,99})?|\\.\\d{1,99})([eE][+-]?\\d{1,3})?\\s*");
    private static final Pattern EXACT =
            Pattern.compile("U?(?:(?:TINY|SMALL|BIG|HUGE)INT|INTEGER)|DECIMAL\\(\\d+, ?(\\d+)\\)");

    static List<JsonNode> parametersIn(Syntax syntax) {
        return nodesOf("PARAMETER", syntax.tree, new ArrayList<>());
    }

    /** A column for each use of a parameter whose place has a type, named by its number. */
    Answer ofParameters() throws SQLException, IOException {
        List<JsonNode> uses = parametersIn(syntax);
        Map<JsonNode, String> types = typesOf(uses);
        var columns = new ArrayList<Answer.Column>();
        for (JsonNode use : uses)
            if (types.get(use) instanceof String type)
                columns.add(
                        new Answer.Column(use.path("identifier").asText(), ValueType.ofDuckDb(type.replace("[]", ""))));
        return new Answer(columns, 0, new byte[0]);
    }

    /** DuckDB rounds a quoted number to the type beside it, so {@code id = '1.5'} would find 2. */
    void refuseRounding() throws SQLException, IOException {
        Set<JsonNode> cast = Collections.newSetFromMap(new IdentityHashMap<>());
        nodesOf("CAST", syntax.tree, new ArrayList<>()).forEach(node -> cast.add(node.path("child")));
        List<JsonNode> fractions = nodesOf("CONSTANT", syntax.tree, new ArrayList<>()).stream()
                .filter(node -> !cast.contains(node) && placesOf(node) > 0)
                .toList();
        for (var implied : typesOf(fractions).entrySet()) {
            Matcher exact = EXACT.matcher(implied.getValue());
            if (exact.matches()
                    && placesOf(implied.getKey()) > (exact.group(1) == null ? 0 : Integer.parseInt(exact.group(1))))
                throw new Unanswered(
                        Cause.BAD_VALUE,
                        "'" + textOf(implied.getKey()) + "' is no " + implied.getValue() + "; write it without quotes");
        }
    }

    private static String textOf(JsonNode constant) {
        return constant.at("/literal/kind").asText().equals("STRING")
                ? constant.at("/literal/text").asText()
                : "";
    }

    private static int placesOf(JsonNode constant) {
        String text = textOf(constant);
        return NUMBER.matcher(text).matches()
                ? new BigDecimal(text.strip()).stripTrailingZeros().scale()
                : 0;
    }

    /** One that has no type can hide those of others, so these are tried again alone. */
    private Map<JsonNode, String> typesOf(List<JsonNode> values) throws SQLException, IOException {
        var types = new IdentityHashMap<JsonNode, String>();
        if (values.size() > 1) bind(values, types);
        for (JsonNode value : values.stream()
                .filter(each -> !types.containsKey(each))
                .limit(MOST_SINGLE_TRIES)
                .toList()) bind(List.of(value), types);
        return types;
    }

    private void bind(List<JsonNode> values, IdentityHashMap<JsonNode, String> types) throws SQLException, IOException {
        var numbers = new IdentityHashMap<JsonNode, Integer>();
        values.forEach(value -> numbers.put(value, numbers.size() + 1));
        JsonNode forms =
                Syntax.parse(database, "SELECT $1, NULL, coalesce(1, 2)").at("/statements/0/node/select_list");
        JsonNode query =
                new Probe(numbers, forms.get(0), forms.get(1), forms.get(2)).of(syntax.tree.at("/statements/0/node"));
        try (PreparedStatement statement = database.prepare(Syntax.sqlOfQuery(database, query))) {
            for (int i = 0; i < values.size(); i++) {
                String type = statement.getParameterMetaData().getParameterTypeName(i + 1);
                if (!type.matches("INVALID|UNKNOWN|\"NULL\"")) types.put(values.get(i), type);
            }
        } catch (SQLException _) {
            // If the question itself is at fault, its own binding will say so.
        }
    }

    /** Copies a query, with parameters in the places of some values, and with no other parameter. */
    private record Probe(
            IdentityHashMap<JsonNode, Integer> numbers, JsonNode parameter, JsonNode nothing, JsonNode coalesce) {
        /** Each such operand is written twice. */
        private static final int MOST_OPERAND_NODES = 100;

        JsonNode of(JsonNode node) {
            if (numbers.get(node) instanceof Integer number)
                return like(parameter, node).put("identifier", number.toString());
            if (node.path("class").asText().equals("PARAMETER")) return like(nothing, node);
            if (node.isArray())
                return Syntax.JSON
                        .createArrayNode()
                        .addAll(node.valueStream().map(this::of).toList());
            if (!node.isObject()) return node;
            ObjectNode copy = Syntax.JSON.createObjectNode();
            node.forEachEntry((name, child) -> copy.set(name, of(child)));
            if (ARITHMETIC.contains(Syntax.functionOf(node))) likenOperands(copy);
            return copy;
        }

        /** In arithmetic a value takes the type of the other operand. The binder says that only of a COALESCE. */
        private void likenOperands(ObjectNode call) {
            List<JsonNode> operands = call.path("arguments")
                    .valueStream()
                    .map(argument -> argument.path("expression"))
                    .toList();
            for (int side = 0; side < 2 && operands.size() == 2; side++) {
                JsonNode own = operands.get(side), other = operands.get(1 - side);
                if (!own.path("class").asText().equals("PARAMETER")
                        || other.findValues("class").size() > MOST_OPERAND_NODES) continue;
                ObjectNode likened = coalesce.deepCopy();
                ArrayNode both = likened.putArray("children");
                both.add(other).add(own.<JsonNode>deepCopy());
                ((ObjectNode) own).removeAll().setAll(likened);
                return;
            }
        }

        private static ObjectNode like(JsonNode form, JsonNode value) {
            return form.<ObjectNode>deepCopy().put("alias", value.path("alias").asText());
        }
    }

    private static List<JsonNode> nodesOf(String kind, JsonNode node, List<JsonNode> found) {
        if (node.path("class").asText().equals(kind)) found.add(node);
        for (JsonNode child : node) nodesOf(kind, child, found);
        return found;
    }
}
