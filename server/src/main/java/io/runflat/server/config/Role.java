package io.runflat.server.config;

import java.util.Locale;

/** A value of {@code process.roles}. */
public enum Role {
    BROKER,
    CONTROLLER;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
