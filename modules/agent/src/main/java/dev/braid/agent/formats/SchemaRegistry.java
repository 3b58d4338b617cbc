package dev.braid.agent.formats;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Fetches schemas by Confluent's REST API. It waits for a registry that is down, and throws if one refuses: with the wrong registry,
 * skipping would lose every record.
 */
public final class SchemaRegistry {
    private static final int MOST_SCHEMAS = 1000;
    private static final int MOST_REPLY_BYTES = 4 << 20;
    private static final int TIMEOUT_MILLIS = 5000;
    private static final long RETRY_MILLIS = 1000;

    private final URI address;
    private final @Nullable String userAndPassword;
    private final Map<Object, Schema> schemas = new HashMap<>();

    public SchemaRegistry(URI address, @Nullable String userAndPassword) {
        if (!String.valueOf(address.getScheme()).matches("https?") || address.getUserInfo() != null)
            throw new MalformedException("--registry must be an http:// or https:// address, with no password in it");
        this.address = address;
        this.userAndPassword = userAndPassword;
    }

    /** @param id a number, or a {@link UUID} */
    Schema schema(Object id, Format.Sink sink) throws IOException {
        if (schemas.get(id) instanceof Schema known) return known;
        if (schemas.size() == MOST_SCHEMAS) schemas.clear();
        String path = (id instanceof UUID ? "schemas/guids/" : "schemas/ids/") + id;
        Schema schema = parse(path, new Schema.Parser(NameValidator.NO_VALIDATION), new HashSet<>(), sink);
        schemas.put(id, schema);
        return schema;
    }

    private Schema parse(String path, Schema.Parser parser, Set<String> seen, Format.Sink sink) throws IOException {
        JsonNode reply = patiently(path, sink);
        if (!reply.path("schemaType").asText("AVRO").equals("AVRO"))
            throw new MalformedException("the registry's " + path + " is not Avro");
        for (JsonNode reference : reply.path("references")) {
            String subject = URLEncoder.encode(reference.path("subject").asText(), StandardCharsets.UTF_8);
            // Old records outlive the subjects that they were written with.
            String its = "subjects/" + subject.replace("+", "%20") + "/versions/"
                    + reference.path("version").asInt() + "?deleted=true";
            // As in Confluent's serializers, the first version of a type that is met stands for all.
            if (seen.size() < MOST_SCHEMAS && seen.add(reference.path("name").asText(its)))
                parse(its, parser, seen, sink);
        }
        try {
            return parser.setValidateDefaults(false).parse(reply.path("schema").asText());
        } catch (AvroRuntimeException e) {
            throw new MalformedException("the registry's " + path + " can't be read: " + e.getMessage());
        }
    }

    private JsonNode patiently(String path, Format.Sink sink) throws InterruptedIOException {
        try {
            while (true)
                try {
                    return fetch(path);
                } catch (IOException e) {
                    sink.remark("the registry gave no " + path + ": " + e.getMessage() + "; still trying");
                    Thread.sleep(RETRY_MILLIS);
                }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private JsonNode fetch(String path) throws IOException {
        var request = (HttpURLConnection) URI.create(address.toString().replaceFirst("/*$", "/") + path)
                .toURL()
                .openConnection();
        request.setConnectTimeout(TIMEOUT_MILLIS);
        request.setReadTimeout(TIMEOUT_MILLIS);
        request.setInstanceFollowRedirects(false);
        request.setRequestProperty("Accept", "application/vnd.schemaregistry.v1+json, application/json");
        if (userAndPassword != null)
            request.setRequestProperty(
                    "Authorization",
                    "Basic " + Base64.getEncoder().encodeToString(userAndPassword.getBytes(StandardCharsets.UTF_8)));
        int status = request.getResponseCode();
        if (status >= 500 || status == 408 || status == 429) throw new IOException("status " + status);
        if (status != 200) throw new MalformedException("the registry answers " + status + " for " + path);
        try (InputStream body = request.getInputStream()) {
            return new ObjectMapper().readTree(body.readNBytes(MOST_REPLY_BYTES));
        }
    }
}
