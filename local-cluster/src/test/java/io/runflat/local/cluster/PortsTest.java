package io.runflat.local.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void reservesPortsInTheKernelAndLeavesThemFreeForTcp() {
        int firstPort = Ports.reservePorts(3);

        for (int port : new int[] {firstPort, firstPort + 1, firstPort + 2}) {
            assertThat(Ports.isPortFree(port)).isTrue();
            assertThatThrownBy(() -> new DatagramSocket(port, InetAddress.ofLiteral(Node.HOST)).close())
                    .isInstanceOf(BindException.class);
        }
    }
}
