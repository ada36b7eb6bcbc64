package io.runflat.server.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The valid values of a setting.
 *
 * @param description completes the sentence "Expected ...", and is the documentation's range column
 * @param parser throws {@link IllegalArgumentException} with the specific cause, or without a message
 */
record ValueFormat<T>(String description, Function<String, T> parser) {
    private static final int MAX_TEXT_LENGTH = 255;

    static final ValueFormat<Boolean> BOOLEAN = createChoice(List.of(true, false), "");
    /** Never printed, and never reported by DescribeConfigs. */
    static final ValueFormat<String> SECRET = new ValueFormat<>("a secret", text -> text);

    static final ValueFormat<Path> PATH = new ValueFormat<>("a path", Path::of);
    static final ValueFormat<String> TEXT = new ValueFormat<>("1 to " + MAX_TEXT_LENGTH + " characters", text -> {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw new IllegalArgumentException();
        }
        return text;
    });

    static ValueFormat<Long> createLongRange(long minimum, long maximum) {
        String description = maximum == Long.MAX_VALUE
                ? "an integer of at least " + minimum
                : "an integer from " + minimum + " to " + maximum;
        return new ValueFormat<>(description, text -> {
            long value;
            try {
                value = Long.parseLong(text);
            } catch (NumberFormatException _) {
                throw new IllegalArgumentException();
            }
            if (value < minimum || value > maximum) {
                throw new IllegalArgumentException();
            }
            return value;
        });
    }

    static ValueFormat<Integer> createIntRange(int minimum, int maximum) {
        ValueFormat<Long> range = createLongRange(minimum, maximum);
        return new ValueFormat<>(range.description, range.parser.andThen(Math::toIntExact));
    }

    /** Matches {@code toString} of the choices, ignoring case. {@code reason} explains a rejection and may be empty. */
    static <T> ValueFormat<T> createChoice(List<T> choices, String reason) {
        return new ValueFormat<>(
                choices.stream().map(Object::toString).collect(Collectors.joining(" or ")),
                text -> choices.stream()
                        .filter(choice -> choice.toString().equalsIgnoreCase(text))
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException(reason)));
    }

    /** Ignores whitespace around the items and a trailing comma, and rejects two items with the same key. */
    static <T> ValueFormat<List<T>> createList(
            String itemDescription, Function<String, T> itemParser, Function<T, ?> getKey) {
        return new ValueFormat<>("a comma-separated list of " + itemDescription, text -> {
            List<T> items = new ArrayList<>();
            for (String itemText : text.split("\\s*,\\s*", 0)) {
                if (itemText.isEmpty()) {
                    throw new IllegalArgumentException("an item is empty");
                }
                T item = itemParser.apply(itemText);
                if (items.stream().map(getKey).anyMatch(getKey.apply(item)::equals)) {
                    throw new IllegalArgumentException(getKey.apply(item) + " occurs twice");
                }
                items.add(item);
            }
            if (items.isEmpty()) {
                throw new IllegalArgumentException("the list is empty");
            }
            return List.copyOf(items);
        });
    }
}
