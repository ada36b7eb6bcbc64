package io.runflat.server.process;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Work on the files of the program itself, done once a node is serving. A failure here does not stop the node. */
final class ProcessFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessFiles.class);
    private static final Pattern NODE_CLASS = Pattern.compile("io/runflat/(?!bench/|cli/)[\\w/$]+\\.class");
    private static final Pattern EXTRACTED_LIBRARY = Pattern.compile("(snappy-|liblz4-java-)[\\w.-]+\\.so");
    private static final Path MEMORY_MAP = Path.of("/proc/self/maps");

    private ProcessFiles() {}

    /** Otherwise an event loop would read a jar when it first handles a failure, which may be that disk's stall. */
    static void preloadClasses() {
        ClassLoader loader = ProcessFiles.class.getClassLoader();
        try {
            for (URL url : Collections.list(loader.getResources("io/runflat/"))) {
                if (url.openConnection() instanceof JarURLConnection jar) {
                    for (JarEntry entry : Collections.list(jar.getJarFile().entries())) {
                        if (NODE_CLASS.matcher(entry.getName()).matches()) {
                            loader.loadClass(
                                    entry.getName().replace(".class", "").replace('/', '.'));
                        }
                    }
                }
            }
        } catch (IOException | ClassNotFoundException e) {
            LOG.warn("Cannot preload classes: {}", e.toString());
        }
    }

    /**
     * Unlinks the copies that the Snappy and LZ4 bindings have extracted to the temporary directory and mapped. They
     * rely on deletion at exit, which neither a halt nor SIGKILL runs, so every start would leave two files.
     */
    static void deleteExtractedLibraries() {
        if (!Files.exists(MEMORY_MAP)) {
            return;
        }
        try {
            Path temporaryDirectory =
                    Path.of(System.getProperty("java.io.tmpdir")).toRealPath();
            List<Path> mappedFiles = Files.readAllLines(MEMORY_MAP).stream()
                    .filter(line -> line.endsWith(".so"))
                    .map(line -> Path.of(line.substring(line.indexOf('/'))))
                    .toList();
            for (Path file : mappedFiles) {
                if (temporaryDirectory.equals(file.getParent())
                        && EXTRACTED_LIBRARY
                                .matcher(file.getFileName().toString())
                                .matches()) {
                    Files.deleteIfExists(file);
                    Files.deleteIfExists(Path.of(file + ".lck"));
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete the extracted native libraries: {}", e.toString());
        }
    }
}
