package io.runflat.local.cluster;

import io.runflat.local.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects loopback ports. A port is unbound while its node starts or is stopped, so this process also locks the byte
 * with the port's index in a shared file until it exits. That keeps concurrent test processes apart.
 */
public final class Ports {
    private static @Nullable FileChannel lockFile;

    private Ports() {}

    /** Returns the first of consecutive ports below the ephemeral range, which no outgoing connection takes. */
    public static synchronized int reservePorts(int portCount) {
        return ThreadLocalRandom.current()
                .ints(100, 10_000, 18_000)
                .filter(first -> IntStream.range(first, first + portCount).allMatch(Ports::isPortFree))
                .filter(first -> lockPorts(first, portCount))
                .findFirst()
                .orElseThrow(() -> new CommandException("Found no " + portCount + " consecutive free ports"));
    }

    static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(Node.HOST), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static boolean lockPorts(int firstPort, int portCount) {
        Path path = Path.of(
                System.getProperty("java.io.tmpdir"), "runflat-ports-" + System.getProperty("user.name") + ".lock");
        try {
            if (lockFile == null) {
                lockFile = FileChannel.open(
                        path, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
            }
            return lockFile.tryLock(firstPort, portCount, false) != null;
        } catch (OverlappingFileLockException _) {
            return false;
        } catch (IOException e) {
            throw new CommandException("Cannot lock " + path, e);
        }
    }
}
