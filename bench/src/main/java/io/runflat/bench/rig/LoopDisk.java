package io.runflat.bench.rig;

import static io.runflat.local.SystemCommands.runCommand;

import io.runflat.local.Cleanup;
import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.Units;
import java.nio.file.Path;
import java.util.List;

/**
 * An ext4 image on a loop device, with direct I/O so that the image is not cached a second time. Before it freezes,
 * shuts down or unmounts anything, it verifies that the mount point holds its own device. Thread-safe.
 */
final class LoopDisk {
    private static final int SECTOR_SIZE = 512;
    private static final int STAT_WRITTEN_SECTORS_INDEX = 6;

    private final String device;
    private final Path image;
    private final Path mountPoint;
    private boolean isMounted;
    private boolean isFrozen;
    private boolean areFaultsDisabled;

    private LoopDisk(String device, Path image, Path mountPoint) {
        this.device = device;
        this.image = image;
        this.mountPoint = mountPoint;
    }

    static LoopDisk createDisk(Path mountPoint, long sizeBytes, Cleanup cleanup) {
        Path image = LocalFiles.createDirectories(mountPoint).resolveSibling("disk.img");
        cleanup.addAction(() -> LocalFiles.deleteTree(image));
        runCommand("fallocate", "--length", Math.ceilDiv(sizeBytes, Units.MIB) * Units.MIB, image);
        // Lazy initialization would write during the run, and a discard would deallocate the image.
        runCommand(
                "mkfs.ext4",
                "-q",
                "-m",
                0,
                "-b",
                4096,
                "-N",
                131_072,
                "-E",
                "lazy_itable_init=0,lazy_journal_init=0,nodiscard",
                image);
        LoopDisk disk = cleanup.acquireResource(
                () -> new LoopDisk(attachImage(image), image, mountPoint), LoopDisk::detachDisk);
        disk.mountDisk();
        return disk;
    }

    synchronized void freezeWrites() {
        checkFaultIsAllowed();
        isFrozen = true;
        runCommand("fsfreeze", "--freeze", mountPoint);
    }

    synchronized void thawWrites() {
        if (isFrozen) {
            checkIsOwnMount();
            isFrozen = false;
            runCommand("fsfreeze", "--unfreeze", mountPoint);
        }
    }

    /** A process that waits for a frozen file system cannot exit, so this precedes killing the nodes. */
    synchronized void disableFaults() {
        areFaultsDisabled = true;
        thawWrites();
    }

    /** Loses what was not written to the device. All further I/O fails until {@link #remountDisk}. */
    synchronized void shutDownFileSystem() {
        checkFaultIsAllowed();
        RigSystemCalls.shutDownFileSystem(mountPoint);
    }

    synchronized void remountDisk() {
        unmountDisk();
        mountDisk();
    }

    /** Allocates all free space to a file outside the node's data directory. */
    synchronized void fillDisk() {
        checkFaultIsAllowed();
        // Each pass takes half of what is free, because the node writes meanwhile and a request for too much fails.
        long filledBytes = 0;
        for (long length = getFreeBytes() / 2; length >= 4096; length = Math.min(length, getFreeBytes()) / 2) {
            try {
                runCommand("fallocate", "--offset", filledBytes, "--length", length, getFillerFile());
            } catch (CommandException e) {
                if (getFreeBytes() > length) {
                    throw e;
                }
            }
            filledBytes += length;
        }
    }

    synchronized void releaseSpace() {
        LocalFiles.deleteTree(getFillerFile());
    }

    void syncDisk() {
        runCommand("sync", "--file-system", mountPoint);
    }

    void evictPageCache() {
        syncDisk();
        LocalFiles.listTree(mountPoint).forEach(RigSystemCalls::evictFromPageCache);
    }

    long readWrittenBytes() {
        return SECTOR_SIZE
                * Long.parseLong(List.of(readAttribute("stat").split("\\s+")).get(STAT_WRITTEN_SECTORS_INDEX));
    }

    /** Returns {@code major:minor}. */
    String readDeviceNumber() {
        return readAttribute("dev");
    }

    /** Returns the device, which follows any warnings in the output. */
    private static String attachImage(Path image) {
        return runCommand("losetup", "--find", "--show", "--direct-io=on", image)
                .lines()
                .toList()
                .getLast();
    }

    private synchronized void mountDisk() {
        checkIsOwnDevice();
        isMounted = true;
        runCommand("mount", "-t", "ext4", "-o", "noatime", device, mountPoint);
    }

    private void unmountDisk() {
        if (isMounted) {
            checkIsOwnMount();
            runCommand("umount", mountPoint);
            isMounted = false;
        }
    }

    private synchronized void detachDisk() {
        try {
            disableFaults();
            unmountDisk();
        } finally {
            checkIsOwnDevice();
            runCommand("losetup", "--detach", device);
        }
    }

    private void checkFaultIsAllowed() {
        if (areFaultsDisabled) {
            throw new CommandException("The disk at " + mountPoint + " is being released");
        }
        checkIsOwnMount();
    }

    private void checkIsOwnMount() {
        checkIsOwnDevice();
        String source = runCommand("findmnt", "--noheadings", "--output", "SOURCE", "--mountpoint", mountPoint);
        if (!source.equals(device)) {
            throw new CommandException(mountPoint + " holds " + source + " instead of " + device);
        }
    }

    private void checkIsOwnDevice() {
        String backingFile = readAttribute("loop/backing_file");
        if (!backingFile.equals(image.toString())) {
            throw new CommandException(device + " is attached to " + backingFile + " instead of " + image);
        }
    }

    private String readAttribute(String name) {
        return LocalFiles.readText(
                        Path.of("/sys/block", Path.of(device).getFileName().toString(), name))
                .strip();
    }

    private long getFreeBytes() {
        return mountPoint.toFile().getUsableSpace();
    }

    private Path getFillerFile() {
        return mountPoint.resolve("filler");
    }
}
