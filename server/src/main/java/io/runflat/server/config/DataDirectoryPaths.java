package io.runflat.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Checks the entries of {@code log.dirs} against the file system, without changing it. A starting node does not use
 * this class, because one hung or broken mount must not stop its other directories.
 */
public final class DataDirectoryPaths {
    private DataDirectoryPaths() {}

    /**
     * @throws ConfigException if one of the absolute {@code paths} cannot be a directory, or two overlap through a link
     */
    public static void checkPaths(List<Path> paths) {
        List<String> problems = new ArrayList<>();
        Map<Path, Path> realPaths = new LinkedHashMap<>();
        for (Path path : paths) {
            try {
                Path realPath = resolveLinks(path);
                realPaths.forEach((other, otherRealPath) -> {
                    if (realPath.equals(otherRealPath)) {
                        problems.add(other + " and " + path + " are the same directory, " + realPath);
                    } else if (realPath.startsWith(otherRealPath)) {
                        problems.add(path + " is inside " + other);
                    } else if (otherRealPath.startsWith(realPath)) {
                        problems.add(other + " is inside " + path);
                    }
                });
                realPaths.put(path, realPath);
            } catch (IOException e) {
                problems.add("cannot use " + path + ": " + e.getMessage());
            }
        }
        ConfigException.throwIfAny(
                problems.stream().map(problem -> "Invalid log.dirs: " + problem).toList());
    }

    /** The end of {@code path} need not exist. */
    private static Path resolveLinks(Path path) throws IOException {
        Path ancestor = path;
        while (!Files.exists(ancestor, LinkOption.NOFOLLOW_LINKS)) {
            ancestor = Objects.requireNonNull(ancestor.getParent());
        }
        if (!Files.isDirectory(ancestor)) {
            throw new IOException(ancestor + " is not a directory");
        }
        return ancestor.toRealPath().resolve(ancestor.relativize(path));
    }
}
