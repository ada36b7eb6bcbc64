package io.runflat.server.config;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a UTF-8 file in the format of {@link Properties}. */
public final class PropertiesFile {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private PropertiesFile() {}

    /** Returns the entries in file order, without surrounding whitespace. The last of several values applies. */
    public static Map<String, String> readEntries(Path file, Consumer<String> warningHandler) {
        Map<String, String> entries = new LinkedHashMap<>();
        Properties collector = new Properties() {
            @Override
            public synchronized @Nullable Object put(Object key, Object value) {
                String text = value.toString().strip();
                String previous = entries.put(key.toString(), text);
                if (previous != null && !previous.equals(text) && !MisplacedSecrets.isPemLine(key.toString())) {
                    warningHandler.accept(key + " is set more than once; the last value applies");
                }
                return previous;
            }
        };
        try {
            // Concatenated files can have a byte order mark on any line.
            collector.load(new StringReader(Files.readString(file).replace(BYTE_ORDER_MARK, "")));
        } catch (NoSuchFileException e) {
            throw new ConfigException("The file does not exist", e);
        } catch (CharacterCodingException e) {
            throw new ConfigException("The file is not valid UTF-8; save it with the encoding UTF-8", e);
        } catch (IOException e) {
            throw new ConfigException("The file cannot be read: " + e, e);
        } catch (IllegalArgumentException e) {
            throw new ConfigException("The file has a malformed \\uXXXX escape; write a backslash as \\\\", e);
        }
        return entries;
    }
}
