#pragma once

#include <memory>

#include "common/result.h"
#include "common/tls_files.h"

struct ssl_ctx_st;
struct x509_st;

namespace twinstore {

enum class TlsRole : uint8_t {
  // TLS 1.3 in both directions; both ends present a certificate.
  kPeer,
  // TLS 1.2 or 1.3 with session resumption; clients present no certificate.
  kHttpServer,
  // TLS 1.2 or 1.3; presents a certificate if TlsFiles::certificate_file is set.
  kHttpClient,
};

// The credentials and settings from which connections are made. Use from one thread at a time.
class TlsContext {
 public:
  static Result<std::shared_ptr<TlsContext>> load(TlsRole role, TlsFiles files);

  // Reads the files again for later connections; established ones continue. On error nothing changes.
  Result<> reload();
  // Whether the revocation list that was loaded last names `certificate`, which may be null.
  [[nodiscard]] bool is_revoked(x509_st* certificate) const;
  // Of the certificate that was loaded last, in seconds since 1970. The context must have one.
  [[nodiscard]] int64_t get_expiry_seconds() const;
  [[nodiscard]] ssl_ctx_st* get_native_handle() const { return context_.get(); }
  [[nodiscard]] TlsRole get_role() const { return role_; }

 private:
  TlsContext(TlsRole role, TlsFiles files) : role_(role), files_(std::move(files)) {}

  TlsRole role_;
  TlsFiles files_;
  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace twinstore
