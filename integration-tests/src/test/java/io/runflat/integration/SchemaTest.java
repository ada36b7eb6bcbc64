package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SchemaTest {
    private static final Path CHECKED_IN_LISTING = Path.of("../spec/schema.txt");
    private static final Path GENERATED_LISTING = Path.of("target/schema.txt");

    @Test
    void declarationsMatchTheCheckedInListing() throws IOException {
        Files.writeString(GENERATED_LISTING, SchemaListing.createListing());

        assertThat(GENERATED_LISTING)
                .as(
                        "A format has changed. If the difference follows the rules in MessageCodec, copy %s to spec/schema.txt",
                        GENERATED_LISTING.toAbsolutePath())
                .hasSameTextualContentAs(CHECKED_IN_LISTING);
    }
}
