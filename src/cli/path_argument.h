#pragma once

#include <string>

namespace twinstore {

// The CLI::Option::check() of every argument that names a file or directory. An empty path, as from an unset
// shell variable, would count as an absent option or as the working directory.
inline std::string check_path_argument(const std::string& path) {
  // CLI11 gives "--option=" the next argument as its value.
  if (path.starts_with("--")) return "the path is empty or missing before the option " + path;
  return path.empty() ? "the path is empty" : "";
}

}  // namespace twinstore
