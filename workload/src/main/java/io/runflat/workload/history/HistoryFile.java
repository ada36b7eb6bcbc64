package io.runflat.workload.history;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import io.runflat.local.CommandException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Saves a {@link History} without its violations: format name, settings, counters and offset tables, in gzip. */
public final class HistoryFile {
    private static final String FORMAT = "runflat-history-1";

    private HistoryFile() {}

    public static void saveHistory(History history, Path file) {
        try (OutputStream raw = Files.newOutputStream(file);
                DataOutputStream output = new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(raw)))) {
            output.writeUTF(FORMAT);
            output.writeUTF(new Gson().toJson(history.getSettings()));
            for (AtomicLongArray counters : listCounters(history)) {
                for (int partition = 0; partition < counters.length(); partition++) {
                    output.writeLong(counters.get(partition));
                }
            }
            for (OffsetTable table : history.tables) {
                table.writeEntries(output);
            }
        } catch (IOException e) {
            throw new CommandException("Cannot write the history to " + file, e);
        }
    }

    public static History loadHistory(Path file) {
        try (InputStream raw = Files.newInputStream(file);
                DataInputStream input = new DataInputStream(new BufferedInputStream(new GZIPInputStream(raw)))) {
            if (!input.readUTF().equals(FORMAT)) {
                throw new CommandException(file + " does not have the format " + FORMAT);
            }
            History history = new History(new Gson().fromJson(input.readUTF(), History.Settings.class));
            for (AtomicLongArray counters : listCounters(history)) {
                for (int partition = 0; partition < counters.length(); partition++) {
                    counters.set(partition, input.readLong());
                }
            }
            for (OffsetTable table : history.tables) {
                table.readEntries(input);
            }
            // Reaching the end of the stream verifies the gzip checksum.
            if (input.read() != -1) {
                throw new CommandException(file + " has data after the end of the history");
            }
            return history;
        } catch (IOException | JsonParseException e) {
            throw new CommandException("Cannot read a history from " + file, e);
        }
    }

    private static List<AtomicLongArray> listCounters(History history) {
        List<AtomicLongArray> counters = new ArrayList<>(history.sentCounts);
        for (ReadProgress group : history.getGroups()) {
            counters.add(group.deliveredEnds);
            counters.add(group.committedOffsets);
        }
        return counters;
    }
}
