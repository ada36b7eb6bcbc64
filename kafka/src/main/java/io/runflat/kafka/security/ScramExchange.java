package io.runflat.kafka.security;

import static io.runflat.common.Checks.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** RFC 5802 without channel binding. An unknown user fails at the same step as a wrong password. */
final class ScramExchange implements SaslExchange {
    private static final Pattern FIRST_MESSAGE = Pattern.compile(
            "(?<header>[ny],(?:a=(?<authorizationId>[^,]+))?,)(?<bare>n=(?<user>[^,]+),r=(?<nonce>[^,]+)(?:,.*)?)");
    private static final Pattern FINAL_MESSAGE = Pattern.compile(
            "(?<signed>c=(?<binding>[^,]+),r=(?<nonce>[^,]+)(?:,.*)?),p=(?<proof>[A-Za-z0-9+/]+={0,2})");

    /**
     * Fits the longest user name twice, with every character escaped. The exchange keeps this much before the login.
     */
    private static final int MAX_FIRST_MESSAGE_BYTES = 4096;

    /** Stock clients send up to 44 characters. */
    private static final int MAX_NONCE_LENGTH = 256;

    /** {@code message} is the client's, in UTF-8. */
    @SuppressWarnings("ArrayRecordComponent")
    private record FirstRound(byte[] message, String nonce, String challenge) {}

    private final ScramMechanism mechanism;
    private final Supplier<String> nonceGenerator;
    private @Nullable FirstRound firstRound;

    ScramExchange(ScramMechanism mechanism, Supplier<String> nonceGenerator) {
        this.mechanism = mechanism;
        this.nonceGenerator = nonceGenerator;
    }

    @Override
    public SaslStep evaluateToken(String token, Credentials credentials) {
        return firstRound == null
                ? evaluateFirstMessage(token, credentials)
                : evaluateFinalMessage(token, firstRound, credentials);
    }

    private SaslStep evaluateFirstMessage(String token, Credentials credentials) {
        byte[] encodedToken = token.getBytes(UTF_8);
        if (encodedToken.length > MAX_FIRST_MESSAGE_BYTES) {
            return new SaslStep.Failure("the first SCRAM message exceeds " + MAX_FIRST_MESSAGE_BYTES + " bytes");
        }
        Matcher message = FIRST_MESSAGE.matcher(token);
        if (!message.matches()) {
            return SaslStep.Failure.MALFORMED;
        }
        if (message.group("nonce").length() > MAX_NONCE_LENGTH) {
            return new SaslStep.Failure("the SCRAM nonce exceeds " + MAX_NONCE_LENGTH + " characters");
        }
        String authorizationId = message.group("authorizationId");
        if (authorizationId != null && !authorizationId.equals(message.group("user"))) {
            return SaslStep.Failure.MALFORMED;
        }
        ScramCredential parameters = credentials.getParameters(decodeUser(message), mechanism);
        String nonce = message.group("nonce") + nonceGenerator.get();
        String challenge = "r=" + nonce + ",s=" + encodeBase64(parameters.salt()) + ",i=" + parameters.iterationCount();
        firstRound = new FirstRound(encodedToken, nonce, challenge);
        return new SaslStep.Challenge(challenge.getBytes(UTF_8));
    }

    private SaslStep evaluateFinalMessage(String token, FirstRound first, Credentials credentials) {
        Matcher firstMessage = FIRST_MESSAGE.matcher(new String(first.message(), UTF_8));
        checkState(firstMessage.matches(), "the stored first SCRAM message is malformed");
        String user = decodeUser(firstMessage);
        Matcher message = FINAL_MESSAGE.matcher(token);

        // Older versions of librdkafka send their own nonce once more before the combined one.
        if (!message.matches()
                || !message.group("nonce").endsWith(first.nonce())
                || !message.group("binding")
                        .equals(encodeBase64(firstMessage.group("header").getBytes(UTF_8)))) {
            return SaslStep.Failure.MALFORMED;
        }
        byte[] proof = decodeBase64(message.group("proof"));
        if (proof.length != mechanism.getDigestBitCount() / Byte.SIZE) {
            return SaslStep.Failure.MALFORMED;
        }
        ScramCredential credential = credentials.findCredential(user, mechanism);
        if (credential == null) {
            return SaslStep.Failure.UNKNOWN_USER;
        }
        String transcript = firstMessage.group("bare") + "," + first.challenge() + "," + message.group("signed");
        byte[] clientKey = ScramKeys.computeHmac(mechanism, credential.storedKey(), transcript);

        for (int i = 0; i < clientKey.length; i++) {
            clientKey[i] ^= proof[i];
        }
        if (!MessageDigest.isEqual(credential.storedKey(), ScramKeys.computeHash(mechanism, clientKey))) {
            return SaslStep.Failure.createWrongPassword(user);
        }
        String signature = encodeBase64(ScramKeys.computeHmac(mechanism, credential.serverKey(), transcript));
        return credentials.createSuccess(("v=" + signature).getBytes(UTF_8), user, mechanism);
    }

    private static String decodeUser(Matcher firstMessage) {
        return firstMessage.group("user").replace("=2C", ",").replace("=3D", "=");
    }

    /** Returns no bytes if the padding is invalid. */
    private static byte[] decodeBase64(String text) {
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException _) {
            return new byte[0];
        }
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
