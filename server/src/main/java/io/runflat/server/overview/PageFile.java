package io.runflat.server.overview;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;

/** A static file of the page. It is held in memory, so that a stalled disk does not delay it. */
public record PageFile(String contentType, ByteBuf content) {
    /** Permits only these files and {@code overview.json}, and no assignment of markup by a script. */
    public static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    private static final String SCRIPT_TYPE = "text/javascript; charset=utf-8";

    /** Returns the files by request path. */
    public static Map<String, PageFile> loadFiles() {
        return Map.of(
                "/",
                loadFile("index.html", "text/html; charset=utf-8"),
                "/overview.css",
                loadFile("overview.css", "text/css; charset=utf-8"),
                "/icon.svg",
                loadFile("icon.svg", "image/svg+xml"),
                "/overview.js",
                loadFile("overview.js", SCRIPT_TYPE),
                "/nodes.js",
                loadFile("nodes.js", SCRIPT_TYPE),
                "/activity.js",
                loadFile("activity.js", SCRIPT_TYPE),
                "/plot.js",
                loadFile("plot.js", SCRIPT_TYPE),
                "/elements.js",
                loadFile("elements.js", SCRIPT_TYPE),
                "/format.js",
                loadFile("format.js", SCRIPT_TYPE));
    }

    private static PageFile loadFile(String name, String contentType) {
        try (InputStream input = Objects.requireNonNull(PageFile.class.getResourceAsStream(name), name)) {
            return new PageFile(contentType, Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(input.readAllBytes())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
