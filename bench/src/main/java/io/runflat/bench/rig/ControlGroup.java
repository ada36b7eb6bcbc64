package io.runflat.bench.rig;

import io.runflat.local.Cleanup;
import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A cgroup v1 group for one node. It is a child of this process's own group, whose limits therefore still apply. */
public record ControlGroup(Path directory) {
    /** Returns this process's group, if the controller is mounted as cgroup v1 and is writable. */
    static Optional<Path> findOwnGroup(String controller) {
        return LocalFiles.readText(Path.of("/proc/self/cgroup"))
                .lines()
                .map(line -> line.split(":", 3))
                .filter(fields -> fields[1].equals(controller))
                .map(fields -> Path.of("/sys/fs/cgroup", controller, fields[2]))
                .filter(Files::isWritable)
                .findFirst();
    }

    static Optional<ControlGroup> createGroup(String controller, String name, Cleanup cleanup) {
        return findOwnGroup(controller)
                .map(parent -> cleanup.acquireResource(
                        () -> new ControlGroup(LocalFiles.createDirectories(parent.resolve(name))),
                        ControlGroup::deleteGroup));
    }

    /** Returns a group whose processes the kernel kills above {@code limitBytes}, which includes their page cache. */
    public static Optional<ControlGroup> createMemoryGroup(String name, long limitBytes, Cleanup cleanup) {
        Optional<ControlGroup> group = createGroup("memory", name, cleanup);
        group.ifPresent(created -> created.writeSetting("memory.limit_in_bytes", Long.toString(limitBytes)));
        return group;
    }

    /** Returns a command prefix that joins the group and then execs its arguments. */
    public List<String> getCommandPrefix() {
        return List.of(
                "sh",
                "-c",
                "echo $$ > \"$0\" && exec \"$@\"",
                directory.resolve("cgroup.procs").toString());
    }

    void writeSetting(String name, String value) {
        try {
            Files.writeString(directory.resolve(name), value);
        } catch (IOException e) {
            throw new CommandException("Cannot set " + directory.resolve(name) + " to " + value, e);
        }
    }

    private void deleteGroup() {
        try {
            Files.delete(directory);
        } catch (IOException e) {
            throw new CommandException("Cannot delete the cgroup " + directory, e);
        }
    }
}
