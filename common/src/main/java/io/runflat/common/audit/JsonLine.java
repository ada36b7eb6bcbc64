package io.runflat.common.audit;

import io.runflat.common.DirectoryId;
import io.runflat.common.TopicId;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object in printable ASCII, whose size and cost do not depend on the size of its values. Maps and public
 * records become objects, iterables become arrays, bytes are hidden, and other types become strings. An ellipsis marks
 * a truncation.
 */
final class JsonLine {
    private static final int MAX_STRING_LENGTH = 1_024;

    /** A field takes no further element once it has this length. */
    private static final int MAX_FIELD_LENGTH = 8_192;

    private final StringBuilder text = new StringBuilder("{");
    private int fieldStartIndex;

    void addField(String name, @Nullable Object value) {
        fieldStartIndex = text.length();
        if (fieldStartIndex > 1) {
            text.append(',');
        }
        appendMember(name, value);
    }

    private void appendMember(String name, @Nullable Object value) {
        appendString(name);
        text.append(':');
        appendValue(value);
    }

    private void appendValue(@Nullable Object value) {
        switch (value) {
            case null -> text.append("null");
            case Boolean _, Byte _, Short _, Integer _, Long _ -> text.append(value);
            case Double number when Double.isFinite(number) -> text.append(number);
            case byte[] _, ByteBuffer _ -> appendString("[hidden]");
            case TopicId _, DirectoryId _ -> appendString(value.toString());
            case Record components -> appendValue(RecordComponents.readComponents(components));
            case Map<?, ?> map -> {
                text.append('{');
                appendElements(
                        map.entrySet().iterator(),
                        entry -> appendMember(String.valueOf(entry.getKey()), entry.getValue()),
                        "\"...\":null");
                text.append('}');
            }
            case Iterable<?> elements -> {
                text.append('[');
                appendElements(elements.iterator(), this::appendValue, "\"...\"");
                text.append(']');
            }
            default -> appendString(value.toString());
        }
    }

    private <T> void appendElements(Iterator<T> elements, Consumer<T> appender, String truncationMarker) {
        for (String separator = ""; elements.hasNext(); separator = ",") {
            text.append(separator);
            if (text.length() - fieldStartIndex >= MAX_FIELD_LENGTH) {
                text.append(truncationMarker);
                return;
            }
            appender.accept(elements.next());
        }
    }

    private void appendString(String value) {
        text.append('"');
        for (int index = 0; index < Math.min(value.length(), MAX_STRING_LENGTH); index++) {
            char character = value.charAt(index);
            if (character == '"' || character == '\\') {
                text.append('\\').append(character);
            } else if (character >= ' ' && character <= '~') {
                text.append(character);
            } else if (Character.isSurrogate(character) && !isInSurrogatePair(value, index)) {
                // Some parsers reject an unpaired surrogate, and with it the rest of the log.
                text.append("\\ufffd");
            } else {
                text.append("\\u").append(HexFormat.of().toHexDigits(character));
            }
        }
        text.append(value.length() > MAX_STRING_LENGTH ? "...\"" : "\"");
    }

    private static boolean isInSurrogatePair(String value, int index) {
        int highIndex = Character.isHighSurrogate(value.charAt(index)) ? index : index - 1;
        return highIndex >= 0
                && highIndex + 1 < Math.min(value.length(), MAX_STRING_LENGTH)
                && Character.isSurrogatePair(value.charAt(highIndex), value.charAt(highIndex + 1));
    }

    @Override
    public String toString() {
        return text + "}";
    }
}
