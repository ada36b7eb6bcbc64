package io.runflat.bench.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One client process produces keyed records from a file; then another consumes them in a group, into a file. */
record ExternalTransfer(ExternalClient client, int recordCount, int recordSize, String codec) implements Operation {
    private static final int PARTITION_COUNT = 12;

    @Override
    public boolean isInstalled() {
        return client.isInstalled();
    }

    @Override
    public void runOperation(OperationContext context) {
        int count = context.scaleCount(recordCount);
        NumberedValues values = new NumberedValues(count, recordSize);
        String topic = context.getName();
        context.createTopic(topic, PARTITION_COUNT);
        Path directory = LocalFiles.createDirectories(context.getDirectory().resolve(topic));
        List<String> producer = client.buildProducerCommand(directory, context.getBootstrapServers(), topic, codec);
        List<String> consumer = client.buildConsumerCommand(directory, context.getBootstrapServers(), topic, count);
        try {
            writeInput(directory.resolve("input"), values, count);
            context.measurePhase("produce " + count, () -> runClient(context, directory, producer));
            context.measurePhase("consume", () -> runClient(context, directory, consumer));
            try (Stream<String> lines = Files.lines(directory.resolve("output"), US_ASCII)) {
                lines.forEach(line -> values.checkValue(
                        line.substring(line.lastIndexOf(' ') + 1).getBytes(US_ASCII)));
            }
        } catch (IOException e) {
            throw new CommandException("Cannot use the files in " + directory, e);
        }
        context.checkResult(
                values.getUnreadCount() == 0, values.getUnreadCount() + " acknowledged records are missing");
        LocalFiles.deleteTree(directory);
    }

    private static void writeInput(Path file, NumberedValues values, int count) throws IOException {
        try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
            for (int index = 0; index < count; index++) {
                output.write((index + " ").getBytes(US_ASCII));
                output.write(values.createValue(index));
                output.write('\n');
            }
        }
    }

    private static void runClient(OperationContext context, Path directory, List<String> command) {
        Path errorFile = directory.resolve("errors");
        try {
            Process process = new ProcessBuilder(command)
                    .redirectInput(directory.resolve("input").toFile())
                    .redirectOutput(directory.resolve("output").toFile())
                    .redirectError(errorFile.toFile())
                    .start();
            try {
                boolean hasSucceeded =
                        Waits.waitUntilExit(process, OperationContext.TIMEOUT) && process.exitValue() == 0;
                context.checkResult(hasSucceeded, command + " failed: " + LocalFiles.readText(errorFile));
            } finally {
                process.destroyForcibly();
            }
        } catch (IOException e) {
            throw new CommandException("Cannot run " + command, e);
        }
    }
}
