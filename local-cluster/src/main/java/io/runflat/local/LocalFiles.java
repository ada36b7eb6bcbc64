package io.runflat.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;

/** File operations that report failure as a {@link CommandException}. None follows symbolic links. */
public final class LocalFiles {
    private LocalFiles() {}

    public static Path createDirectories(Path directory) {
        try {
            return Files.isDirectory(directory) ? directory : Files.createDirectories(directory);
        } catch (IOException e) {
            throw new CommandException("Cannot create directory " + directory, e);
        }
    }

    public static Path createTemporaryDirectory(Path parent, String prefix) {
        try {
            return Files.createTempDirectory(createDirectories(parent), prefix).toRealPath();
        } catch (IOException e) {
            throw new CommandException("Cannot create a directory in " + parent, e);
        }
    }

    /** Lets a long run fail before it starts if its output could not be saved. */
    public static void checkIsWritable(String optionName, Path file) {
        Path parent = file.toAbsolutePath().getParent();
        boolean isOtherType = Files.exists(file) && !Files.isRegularFile(file);
        if (parent == null || isOtherType || !Files.isDirectory(parent) || !Files.isWritable(parent)) {
            throw new CommandException(
                    optionName + " must name a regular file in a writable directory, but is " + file);
        }
    }

    /** Replaces {@code file} atomically, so a concurrent reader sees the old or the new content. */
    public static void replaceFile(Path file, String content) {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try {
            Files.writeString(temporaryFile, content);
            Files.move(temporaryFile, file, ATOMIC_MOVE);
        } catch (IOException e) {
            throw new CommandException("Cannot write " + file, e);
        }
    }

    public static void writeProperties(Path file, Map<String, String> values) {
        Properties properties = new Properties();
        properties.putAll(values);
        StringWriter text = new StringWriter();
        try {
            properties.store(text, null);
        } catch (IOException e) {
            throw new CommandException("Cannot format " + file, e);
        }
        // A colon needs no escape in a value, and listener addresses are easier to read without it.
        replaceFile(file, text.toString().replace("\\:", ":"));
    }

    /** Copies a resource of {@code owner}'s package into {@code directory}, and returns the copy. */
    public static Path copyResource(Class<?> owner, String name, Path directory) {
        Path file = directory.resolve(name);
        try (InputStream resource = owner.getResourceAsStream(name)) {
            replaceFile(file, new String(resource.readAllBytes(), UTF_8));
            return file;
        } catch (IOException e) {
            throw new CommandException("Cannot read resource " + name, e);
        }
    }

    public static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new CommandException("Cannot read " + file, e);
        }
    }

    public static Properties readProperties(Path file) {
        try (Reader reader = Files.newBufferedReader(file)) {
            Properties properties = new Properties();
            properties.load(reader);
            return properties;
        } catch (IOException | IllegalArgumentException e) {
            throw new CommandException("Cannot read " + file, e);
        }
    }

    /** Deletes a file or a directory with its content, if it exists. */
    public static void deleteTree(Path root) {
        try {
            for (Path path : listTree(root).reversed()) {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            throw new CommandException("Cannot delete " + root, e);
        }
    }

    /** Replaces {@code target} with a copy of {@code source}. */
    public static void copyTree(Path source, Path target) {
        deleteTree(target);
        try {
            for (Path path : listTree(source)) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        } catch (IOException e) {
            throw new CommandException("Cannot copy " + source + " to " + target, e);
        }
    }

    /** Replaces {@code target} with {@code source}. It copies, because the two may be on different file systems. */
    public static void moveTree(Path source, Path target) {
        copyTree(source, target);
        deleteTree(source);
    }

    /** Lists parents before their children. Entries that are deleted meanwhile are skipped. */
    public static List<Path> listTree(Path root) {
        List<Path> paths = new ArrayList<>();
        if (Files.exists(root, NOFOLLOW_LINKS)) {
            paths.add(root);
        }
        if (Files.isDirectory(root, NOFOLLOW_LINKS)) {
            try (Stream<Path> children = Files.list(root)) {
                children.forEach(child -> paths.addAll(listTree(child)));
            } catch (NoSuchFileException e) {
                return List.of();
            } catch (IOException e) {
                throw new CommandException("Cannot list " + root, e);
            }
        }
        return paths;
    }
}
