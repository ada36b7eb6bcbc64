package io.runflat.cli;

import picocli.CommandLine.ExitCode;

/** Makes a node exit with code 0 after a signal, also before the node exists. Called on the main thread. */
final class ShutdownHook {
    private static volatile Runnable action = () -> Runtime.getRuntime().halt(ExitCode.OK);
    private static final Thread HOOK = new Thread(() -> action.run(), "shutdown");
    private static boolean isInstalled;

    private ShutdownHook() {}

    static void installHook() {
        if (!isInstalled) {
            isInstalled = true;
            changeHooks(() -> Runtime.getRuntime().addShutdownHook(HOOK));
        }
    }

    /** {@code newAction} must halt the process. */
    static void setAction(Runnable newAction) {
        action = newAction;
        installHook();
    }

    /** Must precede {@link System#exit}, whose code the hook would replace. */
    static void removeHook() {
        if (isInstalled) {
            isInstalled = false;
            changeHooks(() -> Runtime.getRuntime().removeShutdownHook(HOOK));
        }
    }

    private static void changeHooks(Runnable change) {
        try {
            change.run();
        } catch (IllegalStateException e) {
            // A signal has already started the shutdown.
            action.run();
        }
    }
}
