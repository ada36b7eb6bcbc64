package io.runflat.integration;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestUtils;

/**
 * Reads and alters a topic's {@code retention.ms} through exactly one broker, which the Java client cannot. It uses the
 * lowest API versions, whose headers have no tagged fields.
 */
final class SettingConnection implements AutoCloseable {
    private static final String SETTING_NAME = "retention.ms";

    final Socket socket;
    private final String topic;

    /** Returns after the broker has accepted the connection. */
    SettingConnection(int port, String topic) throws IOException {
        this.topic = topic;
        this.socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        readValue();
    }

    long readValue() throws IOException {
        sendDescription();
        return receiveValue();
    }

    void sendDescription() throws IOException {
        sendDescription(List.of(SETTING_NAME));
    }

    long receiveValue() throws IOException {
        var response = new DescribeConfigsResponseData(
                receiveResponse(), DescribeConfigsResponseData.LOWEST_SUPPORTED_VERSION);
        return Long.parseLong(response.results().getFirst().configs().getFirst().value());
    }

    /** Sends a request of 300 kB that changes nothing. */
    void fillReceiveWindow() throws IOException {
        sendDescription(Collections.nCopies(10, "x".repeat(30_000)));
    }

    void sendAlteration(long value) throws IOException {
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(topic);
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName(SETTING_NAME)
                        .setValue(Long.toString(value)));
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        sendRequest(request);
    }

    Errors receiveAlterationError() throws IOException {
        var response = new IncrementalAlterConfigsResponseData(
                receiveResponse(), IncrementalAlterConfigsResponseData.LOWEST_SUPPORTED_VERSION);
        return Errors.forCode(response.responses().getFirst().errorCode());
    }

    /** Returns the body, which follows the correlation ID. */
    ByteBufferAccessor receiveResponse() throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return new ByteBufferAccessor(
                ByteBuffer.wrap(input.readNBytes(input.readInt())).position(Integer.BYTES));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void sendDescription(List<String> settingNames) throws IOException {
        sendRequest(new DescribeConfigsRequestData()
                .setResources(List.of(new DescribeConfigsRequestData.DescribeConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(topic)
                        .setConfigurationKeys(settingNames))));
    }

    private void sendRequest(ApiMessage body) throws IOException {
        short version = body.lowestSupportedVersion();
        var header = new RequestHeaderData().setRequestApiKey(body.apiKey()).setRequestApiVersion(version);
        ByteBuffer payload = RequestUtils.serialize(header, (short) 1, body, version);
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + payload.remaining())
                        .putInt(payload.remaining())
                        .put(payload)
                        .array());
    }
}
