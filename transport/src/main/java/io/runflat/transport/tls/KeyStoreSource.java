package io.runflat.transport.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.crypto.EncryptedPrivateKeyInfo;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;

/** The bytes of a key store or trust store, read once so that a concurrent replacement cannot mix two versions. */
final class KeyStoreSource {
    private static final int MAX_FILE_BYTES = 16 << 20;
    private static final String PEM_MARKER = "-----BEGIN ";
    private static final Pattern PEM_BLOCK =
            Pattern.compile(PEM_MARKER + "([A-Z0-9 ]+)-----(.*?)-----END ", Pattern.DOTALL);

    private final String description;
    private final byte[] bytes;
    private final char @Nullable [] password;

    private KeyStoreSource(String description, byte[] bytes, char @Nullable [] password) {
        this.description = description;
        this.bytes = bytes;
        this.password = password;
    }

    /**
     * Blocks on the disk. Returns null if the store is not configured.
     *
     * @param prefix {@code ssl.keystore} or {@code ssl.truststore}
     * @param inlineNames the settings that hold PEM text instead of a location
     */
    static @Nullable KeyStoreSource readSource(TlsSettings settings, String prefix, String... inlineNames)
            throws IOException {
        Optional<String> location = settings.findValue(prefix + ".location");
        String inlineText = Arrays.stream(inlineNames)
                .flatMap(name -> settings.findValue(name).stream())
                .collect(Collectors.joining("\n"));
        if (location.isEmpty()) {
            return inlineText.isEmpty()
                    ? null
                    : new KeyStoreSource(String.join(" and ", inlineNames), inlineText.getBytes(UTF_8), null);
        }
        String description = prefix + ".location=" + location.get();
        if (!inlineText.isEmpty()) {
            throw new IOException(description + " conflicts with " + String.join(" and ", inlineNames));
        }
        try (InputStream input = Files.newInputStream(Path.of(location.get()))) {
            return new KeyStoreSource(
                    description,
                    input.readNBytes(MAX_FILE_BYTES),
                    settings.findValue(prefix + ".password")
                            .map(String::toCharArray)
                            .orElse(null));
        } catch (IOException | InvalidPathException e) {
            throw new IOException(
                    "Cannot read " + description + ": " + e.getClass().getSimpleName(), e);
        }
    }

    boolean hasSameContent(KeyStoreSource other) {
        return Arrays.equals(bytes, other.bytes);
    }

    /** Returns the only private key, after checking that it belongs to a certificate that is valid now. */
    KeyStore.PrivateKeyEntry parseIdentity(char @Nullable [] keyPassword) throws IOException {
        try {
            KeyStore.PrivateKeyEntry entry = isPem() ? parsePemIdentity(keyPassword) : parseBinaryIdentity(keyPassword);
            X509Certificate certificate = (X509Certificate) entry.getCertificate();
            checkValidity(certificate);
            checkKeyPair(entry.getPrivateKey(), certificate.getPublicKey());
            return entry;
        } catch (GeneralSecurityException | IOException | RuntimeException e) {
            throw createLoadException(e);
        }
    }

    List<X509Certificate> parseTrustedCertificates() throws IOException {
        try {
            if (isPem()) {
                return parsePemCertificates();
            }
            KeyStore store = loadBinaryStore();
            List<X509Certificate> certificates = new ArrayList<>();
            for (String alias : Collections.list(store.aliases())) {
                if (store.getCertificate(alias) instanceof X509Certificate certificate) {
                    certificates.add(certificate);
                }
            }
            if (certificates.isEmpty()) {
                throw new KeyStoreException("it has no certificate, or needs a password");
            }
            return certificates;
        } catch (GeneralSecurityException | IOException | RuntimeException e) {
            throw createLoadException(e);
        }
    }

    /** The JDK's parsers also throw unchecked exceptions for malformed content. */
    private IOException createLoadException(Exception cause) {
        return new IOException(
                "Cannot load " + description + ": "
                        + Objects.requireNonNullElse(cause.getMessage(), "it is not a PEM, PKCS12 or JKS file"),
                cause);
    }

    private boolean isPem() {
        return new String(bytes, UTF_8).contains(PEM_MARKER);
    }

    /** The JDK's PKCS12 provider also reads JKS. */
    private KeyStore loadBinaryStore() throws GeneralSecurityException, IOException {
        if (bytes.length == 0) {
            throw new KeyStoreException("the file is empty");
        }
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(new ByteArrayInputStream(bytes), password);
        return store;
    }

    private KeyStore.PrivateKeyEntry parseBinaryIdentity(char @Nullable [] keyPassword)
            throws GeneralSecurityException, IOException {
        KeyStore store = loadBinaryStore();
        List<KeyStore.Entry> entries = new ArrayList<>();
        for (String alias : Collections.list(store.aliases())) {
            if (store.entryInstanceOf(alias, KeyStore.PrivateKeyEntry.class)) {
                if (store.getCertificateChain(alias) == null) {
                    throw new KeyStoreException("its private key has no certificate");
                }
                entries.add(store.getEntry(
                        alias, new KeyStore.PasswordProtection(keyPassword != null ? keyPassword : password)));
            }
        }
        if (entries.size() != 1) {
            throw new KeyStoreException("it has " + entries.size() + " private keys; expected 1");
        }
        return (KeyStore.PrivateKeyEntry) entries.getFirst();
    }

    private KeyStore.PrivateKeyEntry parsePemIdentity(char @Nullable [] keyPassword)
            throws GeneralSecurityException, IOException {
        List<X509Certificate> chain = parsePemCertificates();
        List<byte[]> plainKeys = decodePemBlocks("PRIVATE KEY");
        List<byte[]> encryptedKeys = decodePemBlocks("ENCRYPTED PRIVATE KEY");
        if (plainKeys.size() + encryptedKeys.size() != 1) {
            throw new KeyStoreException(
                    "expected one private key in PKCS#8 format; `openssl pkcs8 -topk8` converts others");
        }
        PKCS8EncodedKeySpec key = plainKeys.isEmpty()
                ? decryptKey(encryptedKeys.getFirst(), keyPassword)
                : new PKCS8EncodedKeySpec(plainKeys.getFirst());
        return new KeyStore.PrivateKeyEntry(
                KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm())
                        .generatePrivate(key),
                chain.toArray(X509Certificate[]::new));
    }

    private List<X509Certificate> parsePemCertificates() throws CertificateException {
        List<X509Certificate> certificates = new ArrayList<>();
        for (byte[] block : decodePemBlocks("CERTIFICATE")) {
            certificates.add((X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
        }
        if (certificates.isEmpty()) {
            throw new CertificateException("it has no certificate");
        }
        return certificates;
    }

    private List<byte[]> decodePemBlocks(String label) {
        return PEM_BLOCK
                .matcher(new String(bytes, UTF_8))
                .results()
                .filter(block -> block.group(1).equals(label))
                .map(block -> Base64.getMimeDecoder().decode(block.group(2)))
                .toList();
    }

    private static PKCS8EncodedKeySpec decryptKey(byte[] encryptedKey, char @Nullable [] keyPassword)
            throws GeneralSecurityException, IOException {
        if (keyPassword == null) {
            throw new KeyStoreException("the private key is encrypted, but ssl.key.password is not set");
        }
        EncryptedPrivateKeyInfo info = new EncryptedPrivateKeyInfo(encryptedKey);
        return info.getKeySpec(
                SecretKeyFactory.getInstance(info.getAlgName()).generateSecret(new PBEKeySpec(keyPassword)));
    }

    private static void checkValidity(X509Certificate certificate) throws CertificateException {
        try {
            certificate.checkValidity();
        } catch (CertificateException e) {
            throw new CertificateException(
                    "the certificate is valid only from "
                            + certificate.getNotBefore().toInstant() + " to "
                            + certificate.getNotAfter().toInstant(),
                    e);
        }
    }

    private static void checkKeyPair(PrivateKey privateKey, PublicKey publicKey) throws GeneralSecurityException {
        Signature signature = Signature.getInstance(
                switch (privateKey.getAlgorithm()) {
                    case "RSA" -> "SHA256withRSA";
                    case "EC" -> "SHA256withECDSA";
                    default ->
                        throw new KeyStoreException(
                                "the key type is " + privateKey.getAlgorithm() + "; expected RSA or EC");
                });
        signature.initSign(privateKey);
        byte[] proof = signature.sign();
        signature.initVerify(publicKey);
        if (!signature.verify(proof)) {
            throw new KeyStoreException("the private key does not belong to the first certificate");
        }
    }
}
