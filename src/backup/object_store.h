#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/result.h"

namespace twinstore {

// Holds named objects, each of which appears whole or not at all. Thread-safe; every call blocks, and a write
// is durable when it returns. A name has only letters, digits, '-' and '/'.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Fails with kNotFound if there is none.
  virtual Result<std::string> read_object(const std::string& name) = 0;
  // Fails with kAlreadyExists, and changes nothing, if another object has the name.
  virtual Result<> create_object(const std::string& name, std::string_view bytes) = 0;
  virtual Result<> replace_object(const std::string& name, std::string_view bytes) = 0;
  // Succeeds if there is none.
  virtual Result<> remove_object(const std::string& name) = 0;
};

inline constexpr size_t kMaxObjectBytes = size_t{256} << 20;

// The first write creates `path`, whose parent must exist.
std::unique_ptr<ObjectStore> open_directory_store(const std::string& path);
// `location` is BUCKET or BUCKET/PATH. The endpoint and credentials come from the AWS_* environment
// variables.
Result<std::unique_ptr<ObjectStore>> open_s3_store(const std::string& location);

}  // namespace twinstore
