package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.store.ObjectStoreException;
import io.runflat.local.SystemCommands;
import io.runflat.local.Waits;
import io.runflat.local.cluster.Ports;
import io.runflat.objectstore.S3Location;
import io.runflat.objectstore.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** SeaweedFS as an S3 service on loopback. It creates a bucket at the first PUT. */
final class SeaweedServer implements AutoCloseable {
    static final String BUCKET = "runflat";

    private static final List<String> PORT_OPTIONS = List.of(
            "s3.port",
            "s3.port.grpc",
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc");

    private final Path directory;
    private final int basePort = Ports.reservePorts(PORT_OPTIONS.size());
    private Process process;

    SeaweedServer(Path directory) throws IOException {
        InstalledClients.requireClient("SeaweedFS", SystemCommands.isInstalled("weed"));
        this.directory = directory;
        Files.createDirectories(directory.resolve("data"));
        Files.writeString(directory.resolve("s3.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}],
                                 "actions": ["Admin", "Read", "Write", "List"]}]}""");
        writeCredentials(getCredentialsFile(), "test-secret");
        startProcess();
    }

    static void writeCredentials(Path file, String secret) throws IOException {
        Files.writeString(file, "aws_access_key_id=test-key\naws_secret_access_key=" + secret + "\n");
    }

    Path getCredentialsFile() {
        return directory.resolve("credentials");
    }

    URI getEndpoint() {
        return URI.create("http://127.0.0.1:" + basePort);
    }

    S3ObjectStore createStore(String bucket, String prefix) {
        return new S3ObjectStore(new S3Location(getEndpoint(), "us-east-1", bucket, prefix, getCredentialsFile()));
    }

    void startProcess() throws IOException {
        List<String> command = new ArrayList<>(List.of("""
                weed -logtostderr=true server -dir=data -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false
                -filer -filer.localSocket=filer.sock -s3 -s3.port.iceberg=0 -s3.localSocket=s3.sock -s3.iam=false
                -s3.config=s3.json -master.volumeSizeLimitMB=256 -volume.max=32 -volume.preStopSeconds=0""".split("\\s", -1)));
        PORT_OPTIONS.forEach(option -> command.add("-" + option + "=" + (basePort + PORT_OPTIONS.indexOf(option))));
        Path logFile = directory.resolve("weed.log");
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
        if (!Waits.waitUntil(JavaClients.TIMEOUT, this::tryWrite)) {
            close();
            throw new IOException("SeaweedFS accepts no PUT:\n" + Files.readString(logFile));
        }
    }

    private boolean tryWrite() {
        try (S3ObjectStore store = createStore(BUCKET, "")) {
            store.putObject("ready", ByteBuffer.allocate(1));
            return true;
        } catch (ObjectStoreException _) {
            return false;
        }
    }

    void sendSignal(String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("kill", "-" + name, Long.toString(process.pid()))
                        .start()
                        .waitFor())
                .isZero();
    }

    /** Sends SIGKILL and keeps the data. */
    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
