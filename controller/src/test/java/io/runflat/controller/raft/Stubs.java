package io.runflat.controller.raft;

import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;

final class Stubs {
    private Stubs() {}

    static <T> T createStub(Class<T> type, Map<String, Callable<?>> methods) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> Objects.requireNonNull(methods.get(method.getName()), method.getName())
                        .call()));
    }
}
