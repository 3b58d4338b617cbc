package dev.braid.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows of some queries go as alerts. All is checked here, so that {@code check-config} refuses what a node would.
 *
 * @param authorities empty to trust the system's
 * @param files those from which the token and the authorities were read
 */
public record AlertmanagerSettings(
        List<Receiver> receivers, List<String> queries, List<X509Certificate> authorities, List<Path> files) {
    private static final Pattern URL = Pattern.compile(
            "https?://(?:(?<login>[^/@?#]*)@)?(?<host>\\[[^]]*]|[^:/@]+)(?::(?<port>\\d+))?(?:/[^@?#]*)?");

    /**
     * One Alertmanager.
     *
     * @param address with no password, so that messages can show it
     * @param authorization the value of that header
     */
    public record Receiver(String address, @Nullable String authorization) {
        @Override
        public String toString() {
            return address;
        }
    }

    static AlertmanagerSettings read(Setting section, Function<Setting, Path> existingFile) throws IOException {
        section.allowing("urls", "queries", "ca", "token_file");
        if (section.get("queries").items().isEmpty())
            throw section.get("queries").mistake("name at least one query");
        var files = new ArrayList<Path>();
        for (String key : List.of("token_file", "ca"))
            if (section.find(key) instanceof Setting file) files.add(existingFile.apply(file));
        String token =
                section.find("token_file") instanceof Setting file ? token(file, existingFile.apply(file)) : null;
        var receivers = new ArrayList<Receiver>();
        for (Setting url : section.get("urls").items()) receivers.add(receiver(url, token));
        return new AlertmanagerSettings(
                List.copyOf(receivers),
                section.texts("queries"),
                section.find("ca") instanceof Setting file ? certificates(file, existingFile.apply(file)) : List.of(),
                List.copyOf(files));
    }

    private static Receiver receiver(Setting url, @Nullable String token) {
        Matcher parts = URL.matcher(url.text());
        if (!parts.matches() || !isUri(url.text()))
            throw url.mistake("write a URL, such as http://alerts:9093; in a password, write characters such as / and ^"
                    + " as %2F and %5E");
        String port = parts.group("port");
        if (Names.problemWithBind(parts.group("host") + ":" + (port == null ? "80" : port)) instanceof String problem)
            throw url.mistake(problem);
        String address = url.text().replaceFirst("//[^/]*@", "//").replaceFirst("(/api/v2/alerts)?/*$", "");
        String login = parts.group("login");
        if (login == null) return new Receiver(address, token == null ? null : "Bearer " + token);
        if (token != null) throw url.mistake("it has a user, and token_file is set too; keep one of them");
        byte[] decoded = URLDecoder.decode(login.replace("+", "%2B"), StandardCharsets.UTF_8)
                .getBytes(StandardCharsets.UTF_8);
        return new Receiver(address, "Basic " + Base64.getEncoder().encodeToString(decoded));
    }

    /** The JDK's own complaints quote the URL, password and all. */
    private static boolean isUri(String text) {
        try {
            return new URI(text).isAbsolute();
        } catch (URISyntaxException _) {
            return false;
        }
    }

    private static String token(Setting setting, Path file) throws IOException {
        String token = Setting.textOf(file).strip();
        if (!token.matches("\\p{Graph}+")) throw setting.mistake(file + " must hold one word on one line");
        return token;
    }

    private static List<X509Certificate> certificates(Setting setting, Path file) throws IOException {
        try (InputStream pem = Files.newInputStream(file)) {
            List<X509Certificate> found = CertificateFactory.getInstance("X.509").generateCertificates(pem).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (found.isEmpty()) throw new CertificateException("it is empty");
            return found;
        } catch (CertificateException e) {
            throw setting.mistake(file + " holds no usable certificate: " + e.getMessage());
        }
    }
}
