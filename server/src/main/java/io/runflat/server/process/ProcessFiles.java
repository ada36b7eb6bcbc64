package io.runflat.server.process;

import io.runflat.common.EventLoop;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Work on the files of the program itself, done once a node is serving. A failure here does not stop the node. */
final class ProcessFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessFiles.class);
    private static final Pattern NODE_CLASS =
            Pattern.compile("(io/runflat/(?!bench/|cli/)|org/apache/kafka/common/(record/|protocol/|message/("
                    + "RequestHeader|ApiVersions|Metadata|Produce|Fetch(?!Snapshot)|OffsetForLeaderEpoch|FindCoordinator|Heartbeat"
                    + "|OffsetCommit)))(?!.*JsonConverter)[\\w/$]+\\.class");
    private static final Pattern DATA_PATH_CLASS =
            Pattern.compile("io\\.runflat\\.(common|transport|storage|metadata|replication|kafka|groups)\\.");
    private static final Pattern EXTRACTED_LIBRARY = Pattern.compile("(snappy-|liblz4-java-)[\\w.-]+\\.so");
    private static final Path MEMORY_MAP = Path.of("/proc/self/maps");
    private static final long READ_INTERVAL_MS = 30_000;

    private ProcessFiles() {}

    /** {@code loop} must allow blocking. */
    static void startMaintenance(EventLoop loop) {
        loop.execute(() -> {
            try {
                if (Files.exists(MEMORY_MAP)) {
                    List<Path> mappedFiles = listMappedFiles();
                    ResidentFiles residentFiles = new ResidentFiles();
                    residentFiles.lockFiles(Stream.concat(mappedFiles.stream(), listJars().stream())
                            .toList());
                    residentFiles.readUnlockedFiles();
                    loop.schedulePeriodic(READ_INTERVAL_MS, residentFiles::readUnlockedFiles);
                    deleteExtractedLibraries(mappedFiles);
                }
                preloadClasses();
            } catch (IOException | URISyntaxException | ClassNotFoundException | LinkageError e) {
                LOG.warn("Cannot prepare the program's files for a disk stall: {}", e.toString());
            }
        });
    }

    /** Lists the JVM's libraries, its module image and class data archive, and the extracted native libraries. */
    private static List<Path> listMappedFiles() throws IOException {
        return Files.readAllLines(MEMORY_MAP).stream()
                .filter(line -> line.contains("/"))
                .map(line -> Path.of(line.substring(line.indexOf('/'))))
                .distinct()
                .filter(Files::isRegularFile)
                .toList();
    }

    /** The search also makes the class loader open every jar, which it would otherwise do on first use. */
    private static List<Path> listJars() throws IOException, URISyntaxException {
        List<Path> jars = new ArrayList<>();
        for (URL url : Collections.list(ProcessFiles.class.getClassLoader().getResources(JarFile.MANIFEST_NAME))) {
            if (url.openConnection() instanceof JarURLConnection jar) {
                jars.add(Path.of(jar.getJarFileURL().toURI()));
            }
        }
        return jars;
    }

    /**
     * Saves an event loop the time to parse and verify classes at its first failure or its first client. Reflection
     * links a class without initializing it. Classes of the data path are also initialized: the JIT compiler replaces a
     * branch that uses an uninitialized class with a deoptimization, which the first fault would trigger in the hot
     * path.
     */
    private static void preloadClasses() throws IOException, URISyntaxException, ClassNotFoundException {
        ClassLoader loader = ProcessFiles.class.getClassLoader();
        for (Path path : listJars()) {
            try (JarFile jar = new JarFile(path.toFile())) {
                for (JarEntry entry : Collections.list(jar.entries())) {
                    if (NODE_CLASS.matcher(entry.getName()).matches()) {
                        String className = entry.getName().replace(".class", "").replace('/', '.');
                        boolean shouldInitialize =
                                DATA_PATH_CLASS.matcher(className).lookingAt();
                        var _ = Class.forName(className, shouldInitialize, loader)
                                .getDeclaredConstructors();
                    }
                }
            }
        }
    }

    /**
     * Unlinks the copies that the Snappy and LZ4 bindings have extracted to the temporary directory and mapped. They
     * rely on deletion at exit, which neither a halt nor SIGKILL runs, so every start would leave two files.
     */
    private static void deleteExtractedLibraries(List<Path> mappedFiles) throws IOException {
        Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir")).toRealPath();
        for (Path file : mappedFiles) {
            if (temporaryDirectory.equals(file.getParent())
                    && EXTRACTED_LIBRARY.matcher(file.getFileName().toString()).matches()) {
                Files.deleteIfExists(file);
                Files.deleteIfExists(Path.of(file + ".lck"));
            }
        }
    }
}
