#pragma once

#include <filesystem>

namespace twinstore {

// PEM files. A client that presents no certificate leaves `certificate_file` and `key_file` empty.
struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  // The CA's certificate revocation list. Empty: revocation is not checked.
  std::filesystem::path crl_file;
};

}  // namespace twinstore
