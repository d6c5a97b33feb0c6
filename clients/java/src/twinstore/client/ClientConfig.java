package twinstore.client;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The contents of client.json. {@code crlFile} may be null, and {@code homeSite} and {@code office} empty. */
public record ClientConfig(
    Map<String, List<String>> sites, Path caFile, Path crlFile, String token, String homeSite, String office) {
  private static final Set<String> FIELDS =
      Set.of("version", "sites", "ca_file", "crl_file", "token", "home_site", "office");

  public ClientConfig {
    Objects.requireNonNull(caFile, "caFile");
    Map<String, List<String>> copy = new LinkedHashMap<>();
    sites.forEach((site, urls) -> copy.put(site, urls.stream().map(ClientConfig::normalizeUrl).distinct().toList()));
    sites = Collections.unmodifiableMap(copy);
    if (sites.isEmpty() || sites.containsValue(List.of())) {
      throw new IllegalArgumentException("sites must map each site to at least one URL");
    }
    if (!homeSite.isEmpty() && !sites.containsKey(homeSite)) {
      throw new IllegalArgumentException("home_site is \"" + homeSite + "\"; expected one of " + sites.keySet());
    }
    if (!token.matches("[!-~]+") || !office.matches("[!-~]*")) {
      throw new IllegalArgumentException(
          "token is required, and token and office must be printable ASCII without spaces");
    }
  }

  /** A relative {@code ca_file} or {@code crl_file} is resolved against the directory of {@code path}. */
  public static ClientConfig readFile(Path path) throws IOException {
    String text = Files.readString(path);
    try {
      JsonObject fields = JsonParser.parseString(text).getAsJsonObject();
      for (String name : fields.keySet()) {
        if (!FIELDS.contains(name)) throw new IllegalArgumentException("field \"" + name + "\" is unknown");
      }
      if (!fields.has("sites") || !fields.has("ca_file"))
        throw new IllegalArgumentException("sites and ca_file are required");
      Map<String, List<String>> sites = new LinkedHashMap<>();
      for (var site : fields.getAsJsonObject("sites").entrySet()) {
        sites.put(
            site.getKey(), site.getValue().getAsJsonArray().asList().stream().map(JsonElement::getAsString).toList());
      }
      String crlFile = getText(fields, "crl_file");
      return new ClientConfig(sites, path.resolveSibling(getText(fields, "ca_file")),
          crlFile.isEmpty() ? null : path.resolveSibling(crlFile), getText(fields, "token"),
          getText(fields, "home_site"), getText(fields, "office"));
    } catch (RuntimeException error) {
      throw new IOException(path + ": " + error.getMessage(), error);
    }
  }

  private static String getText(JsonObject fields, String name) {
    return fields.has(name) ? fields.get(name).getAsString() : "";
  }

  private static String normalizeUrl(String url) {
    if (!url.startsWith("https://") || URI.create(url).getHost() == null) {
      throw new IllegalArgumentException("sites has the URL \"" + url + "\"; expected https://HOST:PORT");
    }
    return url.replaceFirst("/$", "");
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "ClientConfig[sites=" + sites + ", homeSite=" + homeSite + "]";
  }
}
