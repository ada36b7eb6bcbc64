package io.runflat.server.config;

import io.runflat.common.Endpoint;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The formats of the settings that name listeners and endpoints. Listener names are case-insensitive. */
public final class AddressFormats {
    private static final int MAX_PORT = 65_535;
    private static final String NAME = "([\\w-]+)";
    /** Groups: a bracketed IPv6 address, any other host, the port. */
    private static final String HOST_AND_PORT = "(?:\\[([\\w:.%]+)]|([\\w.-]*)):(\\d{1,5})";

    private static final Pattern NAME_PATTERN = Pattern.compile(NAME);
    private static final Pattern LISTENER_PATTERN = Pattern.compile(NAME + "://" + HOST_AND_PORT);
    /** The empty group keeps the group numbers of the other patterns. */
    private static final Pattern ENDPOINT_PATTERN = Pattern.compile("()" + HOST_AND_PORT);

    private static final Pattern VOTER_PATTERN = Pattern.compile("(\\d{1,9})@" + HOST_AND_PORT);
    private static final Pattern PROTOCOL_PATTERN =
            Pattern.compile(NAME + "\\s*:\\s*((?:SASL_)?(?:PLAINTEXT|SSL))", Pattern.CASE_INSENSITIVE);

    static final ValueFormat<String> LISTENER_NAME = new ValueFormat<>("a listener name", AddressFormats::parseName);
    static final ValueFormat<Endpoint> ENDPOINT =
            new ValueFormat<>("HOST:PORT", text -> getEndpoint(matchItem(ENDPOINT_PATTERN, text)));
    static final ValueFormat<List<String>> LISTENER_NAMES =
            ValueFormat.createList("listener names", AddressFormats::parseName, name -> name);
    static final ValueFormat<List<Map.Entry<String, Endpoint>>> LISTENERS =
            ValueFormat.createList("NAME://HOST:PORT", AddressFormats::parseListener, Map.Entry::getKey);
    static final ValueFormat<List<Map.Entry<Integer, Endpoint>>> VOTERS =
            ValueFormat.createList("ID@HOST:PORT", AddressFormats::parseVoter, Map.Entry::getKey);
    static final ValueFormat<List<Map.Entry<String, String>>> PROTOCOLS =
            ValueFormat.createList("NAME:PROTOCOL", AddressFormats::parseProtocol, Map.Entry::getKey);

    private AddressFormats() {}

    /**
     * @throws IllegalArgumentException with the cause unless {@code text} is a value of
     *     {@code controller.quorum.voters}
     */
    public static SortedMap<Integer, Endpoint> parseVoters(String text) {
        SortedMap<Integer, Endpoint> voters = new TreeMap<>();
        VOTERS.parser().apply(text).forEach(voter -> voters.put(voter.getKey(), voter.getValue()));
        return voters;
    }

    static boolean isWildcardHost(String host) {
        return host.equals("0.0.0.0") || host.matches("[0:]*:[0:]*");
    }

    private static String parseName(String text) {
        return matchItem(NAME_PATTERN, text).group().toUpperCase(Locale.ROOT);
    }

    private static Map.Entry<String, Endpoint> parseListener(String text) {
        Matcher matcher = matchItem(LISTENER_PATTERN, text);
        return Map.entry(parseName(matcher.group(1)), getEndpoint(matcher));
    }

    private static Map.Entry<Integer, Endpoint> parseVoter(String text) {
        Matcher matcher = matchItem(VOTER_PATTERN, text);
        Endpoint endpoint = getEndpoint(matcher);
        if (endpoint.host().isEmpty() || isWildcardHost(endpoint.host())) {
            throw new IllegalArgumentException(text + " has no host that other nodes can connect to");
        }
        return Map.entry(Integer.parseInt(matcher.group(1)), endpoint);
    }

    private static Map.Entry<String, String> parseProtocol(String text) {
        Matcher matcher = matchItem(PROTOCOL_PATTERN, text.toUpperCase(Locale.ROOT));
        return Map.entry(matcher.group(1), matcher.group(2));
    }

    private static Matcher matchItem(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException('"' + text + "\" is malformed");
        }
        return matcher;
    }

    private static Endpoint getEndpoint(Matcher matcher) {
        int port = Integer.parseInt(matcher.group(4));
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException("port " + port + " is not from 1 to " + MAX_PORT);
        }
        return new Endpoint(matcher.group(2) != null ? matcher.group(2) : matcher.group(3), port);
    }
}
