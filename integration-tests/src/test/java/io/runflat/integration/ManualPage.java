package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A page of docs/operations, whose files and commands a test runs after {@code replacements}. */
record ManualPage(String name, Map<String, String> replacements) {
    /** Returns the first capture group of {@code regex}. */
    String findText(String regex) throws IOException {
        Matcher matcher = Pattern.compile(regex).matcher(Files.readString(Path.of("../docs/operations", name)));
        assertThat(matcher.find()).as("%s matches %s", name, regex).isTrue();
        String text = matcher.group(1);
        for (var replacement : replacements.entrySet()) {
            text = text.replace(replacement.getKey(), replacement.getValue());
        }
        return text;
    }

    /** Returns the arguments of the first line that starts with {@code program}. */
    List<String> findArguments(String program) throws IOException {
        return Stream.of(findText("\n *" + Pattern.quote(program) + " (.*)").split(" "))
                .toList();
    }

    String findMirrorMakerFile() throws IOException {
        return findText("(clusters ?=[^`]*)");
    }
}
