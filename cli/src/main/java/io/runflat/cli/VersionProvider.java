package io.runflat.cli;

import java.util.Objects;
import picocli.CommandLine.IVersionProvider;

/** Reads the product's version from the manifest. */
final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
        return new String[] {"Runflat " + readVersion()};
    }

    static String readVersion() {
        return Objects.requireNonNullElse(
                VersionProvider.class.getPackage().getImplementationVersion(), "(unpackaged)");
    }
}
