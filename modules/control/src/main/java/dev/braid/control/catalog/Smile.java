package dev.braid.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.smile.SmileFactory;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Turns the catalog's records into Smile, a binary JSON, and back. The names of their components and constants are the stored format. A
 * component that an older catalog lacks is 0, false or null. See journal/catalog-format.md.
 */
public final class Smile {
    /** Names recur thousands of times in a large catalog, so they share one string. */
    private static final class SharedStrings extends JsonDeserializer<String> {
        @Override
        public String deserialize(JsonParser in, DeserializationContext context) throws IOException {
            return in.getText().intern();
        }
    }

    private static final ObjectMapper MAPPER = SmileMapper.builder(SmileFactory.builder()
                    .enable(SmileGenerator.Feature.CHECK_SHARED_STRING_VALUES)
                    .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
                    .enable(SmileGenerator.Feature.LENIENT_UTF_ENCODING)
                    .build())
            .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .addModule(new SimpleModule().addDeserializer(String.class, new SharedStrings()))
            .build();

    private Smile() {}

    public static byte[] write(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T read(byte[] bytes, Class<T> type) {
        return type.cast(read(bytes, MAPPER.constructType(type)));
    }

    static Object read(byte[] bytes, JavaType type) {
        try {
            return MAPPER.readValue(bytes, type);
        } catch (IOException e) {
            throw new MalformedException("a part of the catalog can't be read: " + e.getMessage());
        }
    }
}
