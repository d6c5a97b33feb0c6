#include "net/certificate_authority.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "common/address.h"
#include "common/check.h"
#include "net/openssl.h"

namespace twinstore {
namespace {

using Bio = OpenSslPointer<BIO, BIO_free>;
using Certificate = OpenSslPointer<X509, X509_free>;
using RevocationList = OpenSslPointer<X509_CRL, X509_CRL_free>;
using Asn1Time = OpenSslPointer<ASN1_TIME, ASN1_TIME_free>;
using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

constexpr int kAuthorityDays = 20 * 365;

Key generate_key() {
  Key key(EVP_EC_gen("P-256"));
  TWINSTORE_CHECK(key != nullptr);
  return key;
}

std::string encode_pem(const std::function<int(BIO*)>& write_object) {
  const Bio bio(BIO_new(BIO_s_mem()));
  TWINSTORE_CHECK(write_object(bio.get()) == 1);
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(bio.get(), &data);
  return {data, size};
}

std::string encode_key(const EVP_PKEY* key) {
  return encode_pem(
      [&](BIO* bio) { return PEM_write_bio_PrivateKey(bio, key, nullptr, nullptr, 0, nullptr, nullptr); });
}

std::string encode_certificate(const X509* certificate) {
  return encode_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
}

Key decode_key(const std::string& pem) {
  const Bio bio(BIO_new_mem_buf(pem.data(), pem.size()));
  // The empty passphrase prevents a terminal prompt for an encrypted key.
  char passphrase[] = "";
  return Key(PEM_read_bio_PrivateKey(bio.get(), nullptr, nullptr, passphrase));
}

void add_subject_entry(X509* certificate, int nid, const std::string& value) {
  TWINSTORE_CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), nid, MBSTRING_UTF8,
                                             reinterpret_cast<const unsigned char*>(value.data()),
                                             value.size(), -1, 0) == 1);
}

Certificate make_certificate(const std::string& common_name, EVP_PKEY* key, int valid_days) {
  Certificate certificate(X509_new());
  const OpenSslPointer<BIGNUM, BN_free> serial(BN_new());
  // The validity starts a day early, which tolerates clock skew.
  TWINSTORE_CHECK(X509_set_version(certificate.get(), X509_VERSION_3) &&
                  BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
                  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate.get())) &&
                  X509_time_adj_ex(X509_getm_notBefore(certificate.get()), -1, 0, nullptr) &&
                  X509_time_adj_ex(X509_getm_notAfter(certificate.get()), valid_days, 0, nullptr) &&
                  X509_set_pubkey(certificate.get(), key));
  add_subject_entry(certificate.get(), NID_commonName, common_name);
  return certificate;
}

void sign_certificate(X509* certificate, X509* issuer, EVP_PKEY* issuer_key,
                      std::vector<std::pair<int, std::string>> extensions) {
  TWINSTORE_CHECK(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  if (certificate != issuer) extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [nid, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()));
    TWINSTORE_CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  TWINSTORE_CHECK(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
}

std::string get_subject_entry(const X509* certificate, int nid) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const X509_NAME_ENTRY* entry = X509_NAME_get_entry(subject, X509_NAME_get_index_by_NID(subject, nid, -1));
  if (!entry) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(entry);
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

Asn1Time make_time(int days_from_now) {
  return Asn1Time(X509_time_adj_ex(nullptr, days_from_now, 0, nullptr));
}

void add_revoked_certificate(X509_CRL* list, X509* certificate) {
  ASN1_INTEGER* serial = X509_get_serialNumber(certificate);
  if (X509_CRL_get0_by_serial(list, nullptr, serial) == 1) return;
  X509_REVOKED* entry = X509_REVOKED_new();
  TWINSTORE_CHECK(X509_REVOKED_set_serialNumber(entry, serial) &&
                  X509_REVOKED_set_revocationDate(entry, make_time(0).get()) &&
                  X509_CRL_add0_revoked(list, entry));
}

}  // namespace

CertificateAuthority CertificateAuthority::create(const std::string& cluster_id) {
  CertificateAuthority authority;
  authority.key_ = generate_key();
  authority.certificate_ =
      make_certificate("Twinstore CA " + cluster_id, authority.key_.get(), kAuthorityDays);
  sign_certificate(authority.certificate_.get(), authority.certificate_.get(), authority.key_.get(),
                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                    {NID_key_usage, "critical,keyCertSign,cRLSign"}});
  return authority;
}

Result<CertificateAuthority> CertificateAuthority::load(const std::string& certificate_pem,
                                                        const std::string& key_pem) {
  CertificateAuthority authority;
  const Bio bio(BIO_new_mem_buf(certificate_pem.data(), certificate_pem.size()));
  authority.certificate_ = Certificate(PEM_read_bio_X509(bio.get(), nullptr, nullptr, nullptr));
  authority.key_ = decode_key(key_pem);
  if (!authority.certificate_ || !authority.key_ ||
      X509_check_private_key(authority.certificate_.get(), authority.key_.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "the CA certificate and key are not a valid pair: {}",
                      take_openssl_error());
  }
  return authority;
}

std::string CertificateAuthority::get_certificate_pem() const {
  return encode_certificate(certificate_.get());
}

std::string CertificateAuthority::get_key_pem() const { return encode_key(key_.get()); }

Result<std::string> CertificateAuthority::issue_certificate(const CertificateRequest& request) const {
  const Key key = decode_key(request.key_pem);
  if (!key) {
    return make_error(ErrorCode::kInvalidArgument, "the key of {} is not a PEM private key: {}", request.name,
                      take_openssl_error());
  }
  const Certificate certificate = make_certificate(request.name, key.get(), request.valid_days);
  add_subject_entry(certificate.get(), NID_userId, std::to_string(request.peer_id));
  const std::string alternative_names =
      absl::StrJoin(request.hosts, ",", [](std::string* output, const std::string& host) {
        *output += (is_ip_address(host) ? "IP:" : "DNS:") + host;
      });
  sign_certificate(certificate.get(), certificate_.get(), key_.get(),
                   {{NID_basic_constraints, "critical,CA:FALSE"},
                    {NID_key_usage, "critical,digitalSignature"},
                    {NID_ext_key_usage, "serverAuth,clientAuth"},
                    {NID_subject_alt_name, alternative_names}});
  return encode_certificate(certificate.get());
}

Result<std::string> CertificateAuthority::issue_revocation_list(const std::string& previous_list_pem,
                                                                const std::string& issued_pem,
                                                                const std::string& name) const {
  const Bio previous(BIO_new_mem_buf(previous_list_pem.data(), previous_list_pem.size()));
  const RevocationList list(previous_list_pem.empty()
                                ? X509_CRL_new()
                                : PEM_read_bio_X509_CRL(previous.get(), nullptr, nullptr, nullptr));
  if (!list)
    return make_error(ErrorCode::kInvalidArgument, "the revocation list is invalid: {}",
                      take_openssl_error());
  const Bio issued(BIO_new_mem_buf(issued_pem.data(), issued_pem.size()));
  bool is_name_found = name.empty();
  while (const Certificate certificate{PEM_read_bio_X509(issued.get(), nullptr, nullptr, nullptr)}) {
    if (get_subject_entry(certificate.get(), NID_commonName) != name) continue;
    is_name_found = true;
    add_revoked_certificate(list.get(), certificate.get());
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string reason = take_openssl_error();
  if (!is_at_end)
    return make_error(ErrorCode::kInvalidArgument, "an issued certificate is invalid: {}", reason);
  if (!is_name_found) return make_error(ErrorCode::kNotFound, "no certificate was issued to {:?}", name);
  // The list outlasts the CA, because an expired one would refuse every connection.
  TWINSTORE_CHECK(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) &&
                  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(certificate_.get())) &&
                  X509_CRL_set1_lastUpdate(list.get(), X509_get0_notBefore(certificate_.get())) &&
                  X509_CRL_set1_nextUpdate(list.get(), make_time(kAuthorityDays).get()) &&
                  X509_CRL_sort(list.get()) && X509_CRL_sign(list.get(), key_.get(), EVP_sha256()) > 0);
  return encode_pem([&](BIO* bio) { return PEM_write_bio_X509_CRL(bio, list.get()); });
}

std::string generate_key_pem() { return encode_key(generate_key().get()); }

std::optional<PeerId> find_peer_id(const X509* certificate) {
  if (!certificate) return std::nullopt;
  PeerId id = 0;
  if (!absl::SimpleAtoi(get_subject_entry(certificate, NID_userId), &id) || id == 0) return std::nullopt;
  return id;
}

}  // namespace twinstore
