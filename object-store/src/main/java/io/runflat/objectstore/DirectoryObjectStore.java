package io.runflat.objectstore;

import io.runflat.common.store.ObjectStore;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.common.store.ObjectStoreException.Reason;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Stores each object as a file under a directory that all brokers share. A request has no timeout. */
public final class DirectoryObjectStore implements BlockingObjectStore {
    /** Holds the files that are being written. No key starts with a period. */
    private static final String UPLOAD_DIRECTORY_NAME = ".uploads";

    private static final Duration ABANDONED_UPLOAD_AGE = Duration.ofDays(1);

    private final Path root;
    private final AtomicBoolean hasRemovedAbandonedUploads = new AtomicBoolean();

    /** Does not access {@code root}, which the first upload creates. */
    public DirectoryObjectStore(Path root) {
        this.root = root.toAbsolutePath();
    }

    @Override
    public void putObject(String key, ByteBuffer data) throws ObjectStoreException {
        Path file = root.resolve(key);
        Path uploadDirectory = root.resolve(UPLOAD_DIRECTORY_NAME);
        Path upload = uploadDirectory.resolve(UUID.randomUUID().toString());
        try {
            Files.createDirectories(uploadDirectory);
            if (!hasRemovedAbandonedUploads.getAndSet(true)) {
                removeAbandonedUploads(uploadDirectory);
            }
            try (FileChannel channel =
                    FileChannel.open(upload, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                while (data.hasRemaining()) {
                    channel.write(data);
                }
                channel.force(true);
                Files.createDirectories(Objects.requireNonNull(file.getParent()));
                Files.move(upload, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(upload);
            }
            for (Path directory = file.getParent();
                    directory != null && (directory.startsWith(root) || directory.equals(root.getParent()));
                    directory = directory.getParent()) {
                try (FileChannel channel = FileChannel.open(directory)) {
                    channel.force(true);
                }
            }
        } catch (IOException | UncheckedIOException e) {
            throw convertFailure(e);
        }
    }

    /** A process that crashes during an upload leaves its file. */
    private static void removeAbandonedUploads(Path directory) throws IOException {
        long minTimeMs = System.currentTimeMillis() - ABANDONED_UPLOAD_AGE.toMillis();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                if (file.toFile().lastModified() < minTimeMs) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }

    @Override
    public void readRange(String key, long position, ByteBuffer target) throws ObjectStoreException {
        try (FileChannel channel = FileChannel.open(root.resolve(key))) {
            channel.position(position);
            while (target.hasRemaining()) {
                if (channel.read(target) < 0) {
                    throw new EOFException(root.resolve(key) + " has only " + channel.size() + " bytes");
                }
            }
        } catch (NoSuchFileException | EOFException e) {
            throw new ObjectStoreException(Reason.NOT_FOUND, e.toString(), e);
        } catch (IOException e) {
            throw convertFailure(e);
        }
    }

    @Override
    public List<String> listKeys(String prefix, String startAfterKey) throws ObjectStoreException {
        Path directory = root.resolve(prefix);
        if (Files.notExists(directory)) {
            return List.of();
        }
        try (Stream<Path> files =
                Files.find(directory, Integer.MAX_VALUE, (_, attributes) -> attributes.isRegularFile())) {
            return files.map(file -> root.relativize(file).toString())
                    .filter(key -> key.compareTo(startAfterKey) > 0)
                    .sorted()
                    .limit(ObjectStore.MAX_KEY_COUNT)
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            throw convertFailure(e);
        }
    }

    @Override
    public List<String> listChildren(String prefix) throws ObjectStoreException {
        try (Stream<Path> files = Files.list(root.resolve(prefix))) {
            return files.filter(Files::isDirectory)
                    .map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> !name.equals(UPLOAD_DIRECTORY_NAME))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException | UncheckedIOException e) {
            throw convertFailure(e);
        }
    }

    /** Also removes the directories that become empty. An upload into one of them then fails, and is repeated. */
    @Override
    public void deleteObjects(List<String> keys) throws ObjectStoreException {
        for (String key : keys) {
            try {
                for (Path path = root.resolve(key); path != null && !path.equals(root); path = path.getParent()) {
                    Files.deleteIfExists(path);
                }
            } catch (DirectoryNotEmptyException _) {
                // The directory has other objects.
            } catch (IOException e) {
                throw convertFailure(e);
            }
        }
    }

    private ObjectStoreException convertFailure(Exception cause) {
        return new ObjectStoreException(
                cause instanceof AccessDeniedException ? Reason.MISCONFIGURED : Reason.UNAVAILABLE,
                "Cannot use directory " + root + " of remote.storage.url: " + cause,
                cause);
    }

    @Override
    public void close() {}
}
