package io.runflat.testkit.network;

import io.runflat.common.Checks;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulatedProcess.Termination;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The services and open connections of one process. */
final class SimulatedTransport implements Transport {
    record Service(EventLoop loop, Function<Connection, ConnectionListener> acceptor) {}

    private final SimulatedNetwork network;
    private final SimulatedProcess process;
    private final Endpoint localEndpoint;
    private final Map<String, Service> services = new HashMap<>();
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    private boolean powered = true;

    SimulatedTransport(SimulatedNetwork network, SimulatedProcess process, Endpoint localEndpoint) {
        this.network = network;
        this.process = process;
        this.localEndpoint = localEndpoint;
        process.addTerminationListener(this::terminateConnections);
    }

    @Override
    public Connection connect(Endpoint endpoint, String serviceName, EventLoop loop, ConnectionListener listener) {
        SimulatedConnection connection = createConnection(endpoint, loop);
        connection.startHandshake(serviceName, listener);
        return connection;
    }

    @Override
    public void registerService(String serviceName, EventLoop loop, Function<Connection, ConnectionListener> acceptor) {
        Service previous = services.put(serviceName, new Service(loop, acceptor));
        Checks.checkState(previous == null, "Service is already registered: serviceName=%s", serviceName);
    }

    SimulatedConnection createConnection(Endpoint remoteEndpoint, EventLoop loop) {
        SimulatedConnection connection = new SimulatedConnection(network, this, remoteEndpoint, loop);
        connections.add(connection);
        return connection;
    }

    void removeConnection(SimulatedConnection connection) {
        connections.remove(connection);
    }

    List<SimulatedConnection> getConnections() {
        return List.copyOf(connections);
    }

    @Nullable
    Service findService(String serviceName) {
        return services.get(serviceName);
    }

    SimulatedProcess getProcess() {
        return process;
    }

    Endpoint getEndpoint() {
        return localEndpoint;
    }

    boolean hasPower() {
        return powered;
    }

    private void terminateConnections(Termination termination) {
        powered = termination != Termination.POWER_LOSS;
        getConnections().forEach(connection -> connection.abort(powered));
    }
}
