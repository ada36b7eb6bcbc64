package io.runflat.controller.raft;

import io.runflat.common.MalformedDataException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Whole-file operations that survive power loss. A checksummed file is: CRC-32C of the rest, format version, payload.
 */
final class DurableFiles {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_SIZE = 2 * Integer.BYTES;
    private static final int READ_BYTES = 64 << 10;

    private final FileSystem fileSystem;

    DurableFiles(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
    }

    static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    /** @throws MalformedDataException if the file is corrupt */
    static byte[] readChecksummedFile(Path file) throws IOException {
        byte[] bytes = readVerifiedContent(file);
        return Arrays.copyOfRange(bytes, HEADER_SIZE, bytes.length);
    }

    /** Like {@link #readChecksummedFile}, but includes the header. */
    static byte[] readVerifiedContent(Path file) throws IOException {
        return verifyContent(file, Files.readAllBytes(file));
    }

    /** Bypasses the page cache, which can hide damage until the host restarts. */
    byte[] readFromDisk(Path file) throws IOException {
        try (FileHandle handle = fileSystem.openFile(file, FileSystem.OpenMode.DIRECT_READ)) {
            ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(handle.getSize()));
            ByteBuffer chunk = ByteBuffer.allocateDirect(READ_BYTES + FileSystem.BLOCK_SIZE)
                    .alignedSlice(FileSystem.BLOCK_SIZE);
            int byteCount = READ_BYTES;
            while (byteCount == READ_BYTES && content.hasRemaining()) {
                byteCount = handle.read(chunk.clear().limit(READ_BYTES), content.position());
                content.put(chunk.position(0).limit(Math.min(byteCount, content.remaining())));
            }
            return content.array();
        }
    }

    /** @throws MalformedDataException if the checksummed file is corrupt on the disk */
    void verifyChecksummedFile(Path file) throws IOException {
        verifyContent(file, readFromDisk(file));
    }

    private static byte[] verifyContent(Path file, byte[] bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_SIZE || buffer.getInt() != computeChecksum(buffer)) {
            throw new MalformedDataException(file + " has an invalid checksum");
        }
        int version = buffer.getInt(Integer.BYTES);
        if (version != FORMAT_VERSION) {
            // Not corruption, which would make the controller replace its directory.
            throw new IOException(file + " has format version " + version + ", but this release reads " + FORMAT_VERSION
                    + "; start the release that wrote it");
        }
        return bytes;
    }

    void writeChecksummedFile(Path file, byte[] payload) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(HEADER_SIZE + payload.length)
                .putInt(0)
                .putInt(FORMAT_VERSION)
                .put(payload);
        content.putInt(0, computeChecksum(content.position(Integer.BYTES)));
        replaceFile(file, content.array());
    }

    void replaceFile(Path file, byte[] content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        fileSystem.deleteIfExists(temporaryFile);
        try (FileHandle handle = fileSystem.openFile(temporaryFile, FileSystem.OpenMode.BUFFERED)) {
            handle.write(ByteBuffer.wrap(content), 0);
            handle.sync();
        }
        fileSystem.renameFile(temporaryFile, file);
        fileSystem.syncDirectory(file.resolveSibling(""));
    }

    void syncFile(Path file) throws IOException {
        try (FileHandle handle = fileSystem.openFile(file, FileSystem.OpenMode.BUFFERED)) {
            handle.sync();
        }
    }
}
