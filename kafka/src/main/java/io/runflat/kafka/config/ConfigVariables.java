package io.runflat.kafka.config;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import org.apache.kafka.common.config.ConfigTransformer;
import org.apache.kafka.common.config.provider.ConfigProvider;
import org.apache.kafka.common.config.provider.DirectoryConfigProvider;
import org.apache.kafka.common.config.provider.EnvVarConfigProvider;
import org.apache.kafka.common.config.provider.FileConfigProvider;

/**
 * Substitutes <code>${provider:path:key}</code> in the values of a properties file, with Kafka's providers. Kafka
 * leaves a variable that it cannot resolve in the value, where it would become a password; here that is an error.
 * Errors are {@link IllegalArgumentException}s, and never quote what a provider has read. Blocks on the disk.
 */
public final class ConfigVariables {
    public static final String PROVIDERS_KEY = "config.providers";

    private record ProviderType(Supplier<ConfigProvider> factory, String parameterName) {}

    private static final Map<String, ProviderType> TYPES_BY_CLASS_NAME = Map.of(
            FileConfigProvider.class.getName(),
            new ProviderType(FileConfigProvider::new, FileConfigProvider.ALLOWED_PATHS_CONFIG),
            DirectoryConfigProvider.class.getName(),
            new ProviderType(DirectoryConfigProvider::new, DirectoryConfigProvider.ALLOWED_PATHS_CONFIG),
            EnvVarConfigProvider.class.getName(),
            new ProviderType(EnvVarConfigProvider::new, "allowlist.pattern"));

    /** None of these holds a resource. */
    private final Map<String, ConfigProvider> providers = new HashMap<>();

    /** Creates the providers that {@code entries} defines. */
    public ConfigVariables(Map<String, String> entries) {
        Set<String> usedKeys = new TreeSet<>();
        for (String item : entries.getOrDefault(PROVIDERS_KEY, "").split(",", 0)) {
            if (!item.isBlank()) {
                providers.put(item.strip(), createProvider(item.strip(), entries, usedKeys));
            }
        }
        for (String key : entries.keySet()) {
            if (isProviderKey(key) && !usedKeys.contains(key)) {
                throw new IllegalArgumentException("Unknown setting " + key + "; with " + PROVIDERS_KEY + "="
                        + entries.getOrDefault(PROVIDERS_KEY, "") + ", expected one of " + usedKeys);
            }
        }
    }

    /** Returns whether {@code key} is the class or a parameter of a provider. */
    public static boolean isProviderKey(String key) {
        return key.startsWith(PROVIDERS_KEY + ".");
    }

    /** Without providers, {@code text} is returned as it is. A substituted value loses its surrounding whitespace. */
    public String resolveVariables(String text) {
        if (providers.isEmpty()) {
            return text;
        }
        Matcher variables = ConfigTransformer.DEFAULT_PATTERN.matcher(text);
        if (variables.replaceAll("").contains("${")) {
            throw new IllegalArgumentException(
                    "a variable is malformed; expected ${PROVIDER:KEY} or ${PROVIDER:PATH:KEY}");
        }
        return variables.replaceAll(variable -> Matcher.quoteReplacement(readVariable(variable)));
    }

    private String readVariable(MatchResult variable) {
        ConfigProvider provider = providers.get(variable.group(1));
        if (provider == null) {
            // The text may be a part of a literal password.
            throw new IllegalArgumentException("a variable names a provider that is not in " + PROVIDERS_KEY + "="
                    + String.join(",", new TreeSet<>(providers.keySet())));
        }
        String key = variable.group(4);
        String value;
        try {
            value = provider.get(Objects.requireNonNullElse(variable.group(3), ""), Set.of(key))
                    .data()
                    .get(key);
        } catch (RuntimeException _) {
            throw new IllegalArgumentException(
                    variable.group() + " cannot be read; check the path, its permissions, and that the file is UTF-8");
        }
        if (value == null) {
            throw new IllegalArgumentException(
                    variable.group() + " does not exist, or the provider's parameter does not allow it");
        }
        if (value.isBlank()) {
            throw new IllegalArgumentException(variable.group() + " is empty");
        }
        return value.strip();
    }

    private static ConfigProvider createProvider(String name, Map<String, String> entries, Set<String> usedKeys) {
        String classKey = PROVIDERS_KEY + "." + name + ".class";
        String className = entries.get(classKey);
        ProviderType type = className == null ? null : TYPES_BY_CLASS_NAME.get(className);
        if (type == null) {
            throw new IllegalArgumentException((className == null ? "Missing " : "Invalid ") + classKey
                    + ": expected one of " + new TreeSet<>(TYPES_BY_CLASS_NAME.keySet()));
        }
        String parameterKey = PROVIDERS_KEY + "." + name + ".param." + type.parameterName();
        usedKeys.addAll(List.of(classKey, parameterKey));
        String parameter = entries.get(parameterKey);
        ConfigProvider provider = type.factory().get();
        try {
            provider.configure(parameter == null ? Map.of() : Map.of(type.parameterName(), parameter));
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("Invalid " + parameterKey + ": " + e.getMessage(), e);
        }
        return provider;
    }
}
