package io.runflat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.Strictness;
import io.runflat.common.Clock;
import io.runflat.common.audit.AuditEvent;
import io.runflat.common.audit.Caller;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The writer's thread starts in {@link #readEvents}, so until then its output is stalled. */
class AuditWriterTest {
    private static final int CAPACITY_BYTES = 4 << 20;

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final AuditWriter writer = new AuditWriter(new PrintStream(output), 1, CAPACITY_BYTES, Clock.SYSTEM);

    @Test
    void anyTextStaysOneStringOfOneLine() {
        Random random = new Random(1);
        int[] codePoints = "\"\\\n\r\0\u001b\u007f\u0085\u2028\u202e{}[],:u\u00e9\ud83d\ude9a"
                .codePoints()
                .toArray();
        List<String> texts = Stream.generate(() -> random.ints(random.nextInt(20), 0, codePoints.length)
                        .mapToObj(index -> Character.toString(codePoints[index]))
                        .reduce("", String::concat))
                .limit(1_000)
                .toList();
        for (String text : texts) {
            writer.addEvent(createEvent("change", text, 1).addField("new", Map.of(text, text)), true);
        }

        List<JsonObject> events = readEvents();
        assertThat(events).map(event -> event.get("principal").getAsString()).isEqualTo(texts);
        assertThat(events)
                .map(event -> event.getAsJsonObject("new")
                        .get(event.get("principal").getAsString())
                        .getAsString())
                .isEqualTo(texts);
        assertThat(output.toString(UTF_8).replace("\n", "")).matches("[ -~]*");
    }

    @Test
    void largeValuesAreTruncatedAndBytesAreHidden() {
        writer.addEvent(
                createEvent("request", "User:a", 1)
                        .addField("request", Collections.nCopies(1_000_000, Map.of("name", "\n".repeat(30_000))))
                        .addField("key", "secret".getBytes(UTF_8))
                        .addField("text", "\ud83d"),
                true);

        JsonObject event = readEvents().getFirst();
        assertThat(output.size()).isLessThan(16_000);
        assertThat(event.getAsJsonArray("request").asList().getLast().getAsString())
                .isEqualTo("...");
        assertThat(event.get("key").getAsString()).isEqualTo("[hidden]");
        assertThat(event.get("text").getAsString()).isEqualTo("\ufffd");
    }

    @Test
    void floodOfDenialsIsCountedAndHidesNeitherChangesNorOtherCallers() {
        for (int index = 0; index < 100_000; index++) {
            writer.addEvent(createEvent("denial", "User:flood" + index % 20, index), false);
            if (index % 100 == 0) {
                writer.addEvent(createEvent("change", "User:flood0", index), true);
            }
        }
        writer.addEvent(createEvent("denial", "User:other", 1), false);

        List<JsonObject> events = readEvents();
        assertThat(filterEvents(events, "change")).hasSize(1_000);
        List<JsonObject> denials = filterEvents(events, "denial");
        assertThat(denials).hasSize(AttemptLimiter.MAX_EVENT_COUNT + 1);
        assertThat(denials.getLast().get("principal").getAsString()).isEqualTo("User:other");
        assertThat(filterEvents(events, "suppressed")).hasSize(20);
        assertThat(sumCounts(events, "suppressed") + denials.size()).isEqualTo(100_001);
    }

    @Test
    void floodFromManyCallersIsBounded() {
        for (int index = 0; index < 100_000; index++) {
            writer.addEvent(createEvent("denial", "User:" + index, 1), false);
        }

        List<JsonObject> events = readEvents();
        assertThat(events).hasSizeLessThan(AttemptLimiter.MAX_EVENT_COUNT);
        assertThat(sumCounts(events, "suppressed")
                        + filterEvents(events, "denial").size())
                .isEqualTo(100_000);
    }

    @Test
    void stalledOutputBlocksNoCallerAndCountsDroppedChanges() {
        for (int index = 0; index < 10_000; index++) {
            writer.addEvent(createEvent("change", "x".repeat(1_000), index), true);
        }

        List<JsonObject> events = readEvents();
        assertThat(output.size()).isBetween(CAPACITY_BYTES, CAPACITY_BYTES + 2_000);
        assertThat(sumCounts(events, "dropped") + filterEvents(events, "change").size())
                .isEqualTo(10_000);
    }

    private static AuditEvent createEvent(String type, String principal, int port) {
        return new AuditEvent(type, new Caller(principal, "127.0.0.1:" + port, "client" + port));
    }

    private List<JsonObject> readEvents() {
        writer.start();
        writer.close();
        var gson = new GsonBuilder().setStrictness(Strictness.STRICT).create();
        return output.toString(UTF_8)
                .lines()
                .map(line -> gson.fromJson(line, JsonObject.class))
                .toList();
    }

    private static List<JsonObject> filterEvents(List<JsonObject> events, String type) {
        return events.stream()
                .filter(event -> event.get("audit").getAsString().equals(type))
                .toList();
    }

    private static long sumCounts(List<JsonObject> events, String type) {
        return filterEvents(events, type).stream()
                .mapToLong(event -> event.get("count").getAsLong())
                .sum();
    }
}
