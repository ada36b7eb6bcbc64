package io.runflat.storage;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Edits the files of a data directory, then recovers, uses and scrubs it.
 *
 * <p>The selector chooses a file, and its highest bit corrects that file's checksums afterwards. The payload is a block
 * (uint8), a position in it (uint16), and the bytes to write there; without bytes, the file is cut at that position.
 * Damage must never change what is read. A wrong file with correct checksums may also be rejected, but must not crash
 * the process or exhaust its memory.
 */
abstract class DirectoryFuzzTarget extends FuzzTest {
    private static final int CORRECT_CHECKSUMS = 0x80;
    private static final int POSITION_SIZE = 3;
    private static final long SCRUB_TIME_MS = 300;

    private final DirectoryImage image;
    private final List<Path> files;

    DirectoryFuzzTarget(DirectoryImage image) {
        this.image = image;
        files = image.createStorage().fileSystem.listFiles();
    }

    /** Each seed overwrites the start of a used block with its own bytes, which exposes them to the fuzzer. */
    @Override
    protected List<byte[]> createSeeds() throws IOException {
        SimulatedStorage storage = image.createStorage();
        List<byte[]> seeds = new ArrayList<>();
        for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
            byte[] content = DirectoryImage.readFile(storage, files.get(fileIndex));
            for (int start = 0; start < content.length; start += BLOCK_SIZE) {
                int length = Math.min(content.length - start, 1_024);
                while (length > 0 && content[start + length - 1] == 0) {
                    length--;
                }
                if (length > 0) {
                    ByteBuffer edit = ByteBuffer.allocate(POSITION_SIZE + length);
                    edit.put((byte) (start / BLOCK_SIZE)).putShort((short) 0).put(content, start, length);
                    seeds.add(FuzzMessage.encodeInput(new FuzzMessage(fileIndex | CORRECT_CHECKSUMS, edit.array())));
                }
            }
        }
        return seeds;
    }

    @Override
    protected void runInput(byte[] input) throws IOException {
        SimulatedStorage storage = image.createStorage();
        boolean hasForgedState = false;
        for (FuzzMessage edit : FuzzMessage.decodeInput(input)) {
            Path path = files.get((edit.selector() & ~CORRECT_CHECKSUMS) % files.size());
            boolean correctsChecksums = (edit.selector() & CORRECT_CHECKSUMS) != 0;
            if (edit.payload().length >= POSITION_SIZE) {
                editFile(storage, path, ByteBuffer.wrap(edit.payload()), correctsChecksums);
                boolean isReferenceFile = image.hasReferences && path.toString().endsWith(".log");
                hasForgedState |= correctsChecksums
                        && (isReferenceFile || !path.getParent().endsWith("segments"));
            }
        }

        CompletableFuture<DataDirectory> opened = storage.beginOpen(storage.fileSystem);
        storage.scheduler.runUntil(opened::isDone, SimulatedStorage.TIMEOUT_MS);
        if (hasForgedState && opened.isCompletedExceptionally()) {
            return;
        }
        storage.directory = opened.join();
        if (!hasForgedState) {
            checkContent(storage);
        }
        useLogs(storage);
    }

    private void editFile(SimulatedStorage storage, Path path, ByteBuffer edit, boolean correctsChecksums)
            throws IOException {
        ByteBuffer content = ByteBuffer.wrap(DirectoryImage.readFile(storage, path));
        int position = (Byte.toUnsignedInt(edit.get()) * BLOCK_SIZE + edit.getChar()) % (content.limit() + 1);
        if (edit.hasRemaining()) {
            content.put(position, edit, POSITION_SIZE, Math.min(edit.remaining(), content.limit() - position));
        } else {
            content.limit(position);
        }
        if (correctsChecksums) {
            image.correctChecksums(path, content);
        }
        try (FileHandle file = storage.fileSystem.openFile(path, OpenMode.BUFFERED)) {
            file.truncate(content.limit());
            file.write(content, 0);
        }
    }

    private void checkContent(SimulatedStorage storage) {
        PartitionLog log = storage.findLog(0);
        if (log == null) {
            assertThat(storage.directory.getId()).isNotEqualTo(image.directoryId);
        } else {
            byte[] served = ByteBufUtil.getBytes(storage.readToEnd(log, 0));
            assertThat(served).isEqualTo(Arrays.copyOf(image.expectedBatches, served.length));
        }
    }

    /** An exception on any event loop would end the process. */
    private static void useLogs(SimulatedStorage storage) {
        storage.scheduler.runUntilComplete(storage.directory.start(storage.directory.getFormationId()));
        for (int shardIndex = 0; shardIndex < storage.shardCount; shardIndex++) {
            for (PartitionLog log : storage.directory.getLogStore(shardIndex).getLogs()) {
                storage.readToEnd(log, log.getStartOffset());
                storage.readToEnd(log, log.getStartOffset() + (log.getEndOffset() - log.getStartOffset()) / 2);
                storage.findMaxTimestamp(log);
                log.getProducerHistory().classifyBatch(7, (short) 0, 2, 1);
                log.createSnapshot();
                TestBatch.createNext(log, 100, 0).appendTo(log);
            }
        }
        storage.scheduler.runForMs(SCRUB_TIME_MS);
        storage.closeDirectory();
    }
}
