#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/result.h"

struct x509_st;
struct evp_pkey_st;

namespace twinstore {

inline constexpr int kDefaultCertificateDays = 730;

struct CertificateRequest {
  std::string name;
  // Stored as the subject's UID attribute.
  PeerId peer_id = 0;
  // DNS names and IP addresses.
  std::vector<std::string> hosts;
  // The key to certify.
  std::string key_pem;
  int valid_days = kDefaultCertificateDays;
};

// A cluster's self-signed authority. All keys are ECDSA P-256.
class CertificateAuthority {
 public:
  // The new authority is valid for 20 years.
  static CertificateAuthority create(const std::string& cluster_id);
  static Result<CertificateAuthority> load(const std::string& certificate_pem, const std::string& key_pem);

  [[nodiscard]] std::string get_certificate_pem() const;
  [[nodiscard]] std::string get_key_pem() const;
  // Returns a PEM certificate that is valid as server and as client.
  [[nodiscard]] Result<std::string> issue_certificate(const CertificateRequest& request) const;
  // Returns a PEM revocation list with the entries of `previous_list_pem`, which may be empty, and those
  // certificates in `issued_pem` whose common name is `name`.
  [[nodiscard]] Result<std::string> issue_revocation_list(const std::string& previous_list_pem = "",
                                                          const std::string& issued_pem = "",
                                                          const std::string& name = "") const;

 private:
  std::shared_ptr<x509_st> certificate_;
  std::shared_ptr<evp_pkey_st> key_;
};

std::string generate_key_pem();
std::optional<PeerId> find_peer_id(const x509_st* certificate);

}  // namespace twinstore
