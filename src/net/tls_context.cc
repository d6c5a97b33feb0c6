#include "net/tls_context.h"

#include <openssl/ssl.h>

#include "common/check.h"
#include "net/openssl.h"

namespace twinstore {
namespace {

// A read of this size takes several full records from the socket at once.
constexpr size_t kPeerReadBufferBytes = size_t{64} << 10;

void configure_protocol(SSL_CTX* context, TlsRole role) {
  TWINSTORE_CHECK(
      SSL_CTX_set_min_proto_version(context, role == TlsRole::kPeer ? TLS1_3_VERSION : TLS1_2_VERSION) &&
      SSL_CTX_set_ciphersuites(
          context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256") &&
      SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20"));
  // With OpenSSL 3.0 a P-384 key exchange costs over 20 times as much as X25519, so it comes last.
  TWINSTORE_CHECK(SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384") == 1);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE);
  // An idle connection holds no record buffers. Peers already have the CA certificate, so it is not sent.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);
  // Sessions resume from stateless tickets, which cost the server no memory.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, role == TlsRole::kHttpServer ? 1 : 0);
  if (role == TlsRole::kPeer) SSL_CTX_set_default_read_buffer_len(context, kPeerReadBufferBytes);
  if (role != TlsRole::kHttpServer) {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
}

tl::unexpected<Error> make_load_error(std::string_view kind, const std::filesystem::path& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load {} {}: {}", kind, path.string(),
                    take_openssl_error());
}

Result<> load_credentials(SSL_CTX* context, const TlsFiles& files) {
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1) {
    return make_load_error("certificate", files.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_load_error("private key", files.key_file);
  }
  // A certificate that every peer would refuse must not replace a working one.
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  TWINSTORE_CHECK(X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context),
                                      SSL_CTX_get0_certificate(context), intermediates) == 1);
  if (X509_verify_cert(verifier.get()) != 1) {
    ERR_clear_error();
    return make_error(ErrorCode::kInvalidArgument, "certificate {} is not valid under {}: {}",
                      files.certificate_file.string(), files.ca_file.string(),
                      X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::load(TlsRole role, TlsFiles files) {
  std::shared_ptr<TlsContext> context(new TlsContext(role, std::move(files)));
  return context->reload().map([&] { return context; });
}

Result<> TlsContext::reload() {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  TWINSTORE_CHECK(context != nullptr);
  configure_protocol(context.get(), role_);
  if (SSL_CTX_load_verify_file(context.get(), files_.ca_file.c_str()) != 1) {
    return make_load_error("CA certificate", files_.ca_file);
  }
  if (role_ != TlsRole::kHttpClient || !files_.certificate_file.empty()) {
    if (Result<> result = load_credentials(context.get(), files_); !result) return result;
  }
  context_ = std::move(context);
  return {};
}

}  // namespace twinstore
