package io.runflat.groups.assignment;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Clients' regular expressions, in RE2 syntax. A pattern must match a whole name, and takes linear time. */
public final class TopicPatterns {
    /** Bounds the memory, the stack depth and the time per character of a match. */
    public static final int MAX_EXPANDED_LENGTH = 4_096;

    private static final int MAX_PARENTHESIS_COUNT = 512;

    /** Text in a character class or a quotation can match too, which only raises the estimate. */
    private static final java.util.regex.Pattern REPETITION =
            java.util.regex.Pattern.compile("\\{(\\d{1,4})(?:,(\\d{1,4})?)?}");

    private static final java.util.regex.Pattern CASE_INSENSITIVE_FLAG =
            java.util.regex.Pattern.compile("\\(\\?[a-zA-Z-]*i");

    /** RE2J 1.8 never returns from folding the case of some characters, such as U+1C80. Topic names are ASCII. */
    private static final java.util.regex.Pattern POSSIBLE_NON_ASCII =
            java.util.regex.Pattern.compile("[^\\x00-\\x7f]|\\\\[x0-7]");

    private TopicPatterns() {}

    /** Returns the reason why {@code pattern} is rejected, or null. */
    public static @Nullable String findError(String pattern) {
        if (exceedsExpandedLength(pattern)) {
            return "The pattern exceeds " + MAX_EXPANDED_LENGTH + " characters once its repetitions are expanded";
        }
        if (pattern.chars().filter(character -> character == '(').count() > MAX_PARENTHESIS_COUNT) {
            return "The pattern has more than " + MAX_PARENTHESIS_COUNT + " opening parentheses";
        }
        if (CASE_INSENSITIVE_FLAG.matcher(pattern).find()
                && POSSIBLE_NON_ASCII.matcher(pattern).find()) {
            return "A case-insensitive pattern must be ASCII, without hexadecimal or octal escapes";
        }
        try {
            var _ = Pattern.compile(pattern);
            return null;
        } catch (PatternSyntaxException exception) {
            return "The pattern is not valid RE2 syntax: " + exception.getDescription();
        }
    }

    /** Requires that {@link #findError} has accepted {@code pattern}. */
    public static Predicate<String> compileFilter(String pattern) {
        return Pattern.compile(pattern)::matches;
    }

    /**
     * Compiling expands the repetitions, so this precedes it. It parses no group: a repetition that may apply to more
     * than one character, because it follows a group or a quotation, counts as one of all preceding text.
     */
    private static boolean exceedsExpandedLength(String pattern) {
        long expandedLength = 0;
        int endIndex = 0;
        Matcher matcher = REPETITION.matcher(pattern);
        while (expandedLength <= MAX_EXPANDED_LENGTH && matcher.find()) {
            expandedLength += matcher.start() - endIndex;
            endIndex = matcher.end();
            int count = Math.max(1, Integer.parseInt(Objects.requireNonNullElse(matcher.group(2), matcher.group(1))));
            boolean mayRepeatText =
                    pattern.startsWith(")", matcher.start() - 1) || pattern.startsWith("\\E", matcher.start() - 2);
            expandedLength = mayRepeatText ? expandedLength * count : expandedLength + count;
        }
        return expandedLength + pattern.length() - endIndex > MAX_EXPANDED_LENGTH;
    }
}
