#include "controller/etcd/etcd_credentials.h"

#include "common/files.h"
#include "net/tls_context.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectoryName = "etcd.tls";

TlsFiles make_tls_files(const fs::path& directory) {
  const fs::path identity_file = directory / "identity.pem";
  return {directory / "ca.pem", identity_file, identity_file, directory / kCrlFileName};
}

Result<> concatenate_files(const std::vector<fs::path>& sources, const fs::path& target) {
  std::string contents;
  for (const fs::path& source : sources) {
    const Result<std::string> text = read_file(source);
    if (!text) return tl::unexpected(text.error());
    contents += *text + "\n";
  }
  return write_file_atomically(target, contents);
}

}  // namespace

TlsFiles get_etcd_tls_files(const ProcessConfig& config) {
  return make_tls_files(config.directory / kDirectoryName);
}

// The copies are validated, because the operator's files may change at any moment.
Result<> install_etcd_credentials(const ProcessConfig& config) {
  const fs::path directory = config.directory / kDirectoryName;
  const TlsFiles source = get_tls_files(config.directory);
  const TlsFiles staged = make_tls_files(directory / "staged");
  // If this fails, the first write reports the cause.
  std::error_code error;
  fs::create_directories(directory / "staged", error);
  const auto validated =
      concatenate_files({source.ca_file}, staged.ca_file)
          .and_then(
              [&] { return concatenate_files({source.certificate_file, source.key_file}, staged.key_file); })
          .and_then([&] { return concatenate_files({source.crl_file}, staged.crl_file); })
          .and_then([&] { return TlsContext::load(TlsRole::kPeer, staged); });
  if (!validated) return tl::unexpected(validated.error());
  for (const fs::path& path : {staged.ca_file, staged.key_file, staged.crl_file}) {
    fs::rename(path, directory / path.filename(), error);
    if (error)
      return make_error(ErrorCode::kInternal, "cannot install {}: {}", path.string(), error.message());
  }
  return {};
}

}  // namespace twinstore
