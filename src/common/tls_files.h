#pragma once

#include <filesystem>

namespace twinstore {

// PEM files. A client that presents no certificate sets only `ca_file`.
struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

}  // namespace twinstore
