package twinstore.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXRevocationChecker;
import java.security.cert.PKIXRevocationChecker.Option;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

final class TlsContexts {
  private TlsContexts() {}

  /** Trusts only the CA of {@code config}, and no certificate on its revocation list. */
  static SSLContext createContext(ClientConfig config) throws IOException {
    try (InputStream caStream = Files.newInputStream(config.caFile())) {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      Set<TrustAnchor> anchors = new HashSet<>();
      for (Certificate certificate : factory.generateCertificates(caStream)) {
        anchors.add(new TrustAnchor((X509Certificate) certificate, null));
      }
      var parameters = new PKIXBuilderParameters(anchors, null);
      parameters.setRevocationEnabled(false);
      if (config.crlFile() != null) {
        try (InputStream crlStream = Files.newInputStream(config.crlFile())) {
          parameters.addCertStore(
              CertStore.getInstance("Collection", new CollectionCertStoreParameters(factory.generateCRLs(crlStream))));
        }
        var checker = (PKIXRevocationChecker) CertPathBuilder.getInstance("PKIX").getRevocationChecker();
        checker.setOptions(EnumSet.of(Option.ONLY_END_ENTITY, Option.PREFER_CRLS, Option.NO_FALLBACK));
        parameters.addCertPathChecker(checker);
      }
      TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
      managers.init(new CertPathTrustManagerParameters(parameters));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException error) {
      throw new IOException(
          "cannot load ca_file " + config.caFile() + " or its crl_file: " + error.getMessage(), error);
    }
  }
}
