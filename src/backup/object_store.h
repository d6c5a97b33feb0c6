#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/runtime.h"

namespace twinstore {

// Holds named objects, each of which appears whole or not at all. Thread-safe; every call blocks, and a write
// is durable when it returns. A name has only letters, digits, '-' and '/'.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // The absolute path or URL. It ends with '/'.
  [[nodiscard]] virtual std::string get_address() const = 0;

  // Distinguishes the locations that have one address on different machines, or at different times.
  [[nodiscard]] virtual Result<std::string> read_instance_id() const { return {}; }

  // Fails with kFailedPrecondition if the store ignores the condition of create_object() or replace_object(),
  // or does not show a write at once. It writes a temporary object.
  virtual Result<> check_features() { return {}; }

  // Creates the location if it is missing, and makes it private. No other method does.
  virtual Result<> create_location() = 0;
  // Returns a store whose calls all reach what is at the location now, whatever is mounted there later.
  virtual Result<std::unique_ptr<ObjectStore>> pin_location() = 0;

  // The names that start with `prefix` and sort after `start_after`, in any order. They may include names
  // that are not of objects, and a faulty store may omit some.
  virtual Result<std::vector<std::string>> list_names(const std::string& prefix,
                                                      const std::string& start_after) = 0;
  // Some of the names in the location. It is empty only if the location is missing, or has nothing but what
  // the store itself may leave there.
  virtual Result<std::vector<std::string>> sample_names() { return list_names("", ""); }
  // Fails with kNotFound if there is none.
  virtual Result<std::string> read_object(const std::string& name) = 0;
  // Fails with kAlreadyExists, and changes nothing, if another object has the name.
  virtual Result<> create_object(const std::string& name, std::string_view bytes) = 0;
  // Fails with kAborted, and changes nothing, unless the object holds `expected_bytes`.
  virtual Result<> replace_object(const std::string& name, std::string_view expected_bytes,
                                  std::string_view bytes) = 0;
  // Succeeds if there is none.
  virtual Result<> remove_object(const std::string& name) = 0;
};

inline constexpr size_t kMaxObjectBytes = size_t{256} << 20;

inline constexpr std::string_view kS3Scheme = "s3://";

// `location` is a directory or an s3:// URL.
Result<std::unique_ptr<ObjectStore>> open_object_store(const std::string& location);
// create_location() needs the parent of `path` to exist.
std::unique_ptr<ObjectStore> open_directory_store(const std::string& path);
// `location` is BUCKET or BUCKET/PATH. The endpoint and credentials come from the AWS_* environment
// variables.
Result<std::unique_ptr<ObjectStore>> open_s3_store(const std::string& location);
// A call of the result fails with kUnavailable if `store` has not answered within `timeout`, or a listing
// within ten times that. Such a write may still take effect, and every call fails until it has ended.
std::unique_ptr<ObjectStore> add_store_timeout(std::unique_ptr<ObjectStore> store, Duration timeout);

}  // namespace twinstore
