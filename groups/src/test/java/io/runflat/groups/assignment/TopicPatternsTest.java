package io.runflat.groups.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicPatternsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "orders-.*",
                "(^orders.*)|(^audit-[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{12})",
                "(\\w+\\.){3}orders|orders-\\d{1,249}"
            })
    void acceptsOrdinaryPatterns(String pattern) {
        assertThat(TopicPatterns.findError(pattern)).isNull();
        assertThat(TopicPatterns.compileFilter(pattern)).accepts("orders-1").rejects("old-orders-1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "((a{1000}){1000}){1000}",
                "a{1000}\\Q\\E{1000}\\Q\\E{1000}",
                "(a{0,1000}){1000,}",
                "a{1000}(?i){1000}"
            })
    void rejectsExplosivePatternsBeforeCompilingThem(String pattern) {
        assertThat(TopicPatterns.findError(pattern)).contains("4096 characters");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(?i)[\\x{400}-\\x{1fff}]", "(?si:\u1c80)"})
    void rejectsCaseFoldingBeyondAscii(String pattern) {
        assertThat(TopicPatterns.findError(pattern)).contains("must be ASCII");
    }

    @Test
    void namesASyntaxError() {
        assertThat(TopicPatterns.findError("(orders")).contains("missing closing )");
    }

    @Test
    void deepestAcceptedPatternsDoNotOverflowTheStack() {
        for (String pattern : List.of(
                "a?".repeat(2_048),
                "(".repeat(512) + ")*".repeat(512),
                "(a?){1000}",
                "(){1000}",
                "a{0,1000}".repeat(4))) {
            assertThat(TopicPatterns.findError(pattern)).isNull();
            assertThat(TopicPatterns.compileFilter(pattern).test("a".repeat(249) + "b"))
                    .isFalse();
        }
    }

    /** Combines the tokens that could hide a repetition from the estimate. */
    @Test
    void programOfAnAcceptedPatternIsBounded() {
        List<String> tokens = List.of(
                "a", "(", "(?:", ")", ")", "{30}", "{30}", "{0,40}", "{25,}", "{0}", "{00030}", "?", "*", "+", "|", "[",
                "]", "\\", "\\Q", "\\E", "(?i)", "\\pL", "\\x{41}");
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 100_000; count++) {
            String pattern = random.ints(random.nextInt(1, 14), 0, tokens.size())
                    .mapToObj(tokens::get)
                    .collect(Collectors.joining());
            if (TopicPatterns.findError(pattern) == null) {
                assertThat(Pattern.compile(pattern).programSize())
                        .as(pattern)
                        .isLessThan(4 * TopicPatterns.MAX_EXPANDED_LENGTH);
            }
        }
    }
}
