package io.runflat.controller.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link TransportServerRpc}. Public because Ratis instantiates it by its class name. */
public final class TransportRpcType implements RpcType {
    private static final String FACTORY_KEY = "runflat.rpc.factory";

    static Parameters createParameters(TransportServerRpc factory) {
        Parameters parameters = new Parameters();
        parameters.put(FACTORY_KEY, factory, TransportServerRpc.class);
        return parameters;
    }

    @Override
    public String name() {
        return TransportRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(FACTORY_KEY, TransportServerRpc.class);
    }
}
