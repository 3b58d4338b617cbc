package dev.braid.agent.formats;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.wire.MalformedException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The prefixes that a subscription to RIS Live asks for, or all if it names none. The feed filters whole updates, so others can come
 * along with those. Their withdrawals need not, and their routes would stay for good.
 */
public record PrefixFilter(List<Net> prefixes, boolean moreSpecific, boolean lessSpecific) {
    public static PrefixFilter of(@Nullable String subscription) {
        JsonNode filter;
        try {
            filter = new ObjectMapper().readTree(subscription == null ? "{}" : subscription);
        } catch (JsonProcessingException e) {
            throw new MalformedException("--subscribe must be JSON: " + e.getOriginalMessage());
        }
        JsonNode named = filter.path("prefix");
        return new PrefixFilter(
                (named.isTextual() ? Stream.of(named) : named.valueStream())
                        .map(JsonNode::asText)
                        .map(text -> text.contains("/") ? RouteChanges.prefix(text) : NetText.address(text))
                        .toList(),
                filter.path("moreSpecific").asBoolean(true),
                filter.path("lessSpecific").asBoolean(false));
    }

    boolean takes(Net prefix) {
        return prefixes.isEmpty()
                || prefixes.stream()
                        .anyMatch(named -> named.equals(prefix)
                                || (moreSpecific && named.contains(prefix))
                                || (lessSpecific && prefix.contains(named)));
    }
}
