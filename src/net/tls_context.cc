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

Result<> load_revocation_list(SSL_CTX* context, const std::filesystem::path& path) {
  X509_STORE* store = SSL_CTX_get_cert_store(context);
  if (X509_load_crl_file(X509_STORE_add_lookup(store, X509_LOOKUP_file()), path.c_str(), X509_FILETYPE_PEM) <=
      0)
    return make_load_error("revocation list", path);
  TWINSTORE_CHECK(X509_STORE_set_flags(store, X509_V_FLAG_CRL_CHECK) == 1);
  return {};
}

// Returns X509_V_OK or the reason for refusal.
int verify_certificate(SSL_CTX* context, X509* certificate, STACK_OF(X509) * intermediates) {
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  TWINSTORE_CHECK(
      X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), certificate, intermediates) == 1);
  if (X509_verify_cert(verifier.get()) == 1) return X509_V_OK;
  ERR_clear_error();
  return X509_STORE_CTX_get_error(verifier.get());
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
  const int status = verify_certificate(context, SSL_CTX_get0_certificate(context), intermediates);
  if (status != X509_V_OK) {
    return make_error(ErrorCode::kInvalidArgument, "certificate {} is not valid under {}: {}",
                      files.certificate_file.string(), files.ca_file.string(),
                      X509_verify_cert_error_string(status));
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
  if (!files_.crl_file.empty()) {
    if (Result<> result = load_revocation_list(context.get(), files_.crl_file); !result) return result;
  }
  if (role_ != TlsRole::kHttpClient || !files_.certificate_file.empty()) {
    if (Result<> result = load_credentials(context.get(), files_); !result) return result;
  }
  context_ = std::move(context);
  return {};
}

int64_t TlsContext::get_expiry_seconds() const {
  std::tm expiry{};
  TWINSTORE_CHECK(ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context_.get())), &expiry) ==
                  1);
  return timegm(&expiry);
}

bool TlsContext::is_revoked(X509* certificate) const {
  if (certificate == nullptr) return false;
  // A lookup, because verifying the signatures for each of a node's connections would stall its event loop.
  STACK_OF(X509_OBJECT)* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context_.get()));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    X509_CRL* list = X509_OBJECT_get0_X509_CRL(sk_X509_OBJECT_value(objects, index));
    if (list != nullptr && X509_CRL_get0_by_cert(list, nullptr, certificate) == 1) return true;
  }
  return false;
}

}  // namespace twinstore
