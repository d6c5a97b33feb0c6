#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace twinstore {

// Stored integers are big-endian.
template <typename T>
char* store_integer(char* output, T value) {
  value = boost::endian::native_to_big(value);
  std::memcpy(output, &value, sizeof(T));
  return output + sizeof(T);
}

template <typename T>
void append_integer(std::string& output, T value) {
  value = boost::endian::native_to_big(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(T));
}

template <typename T>
std::string encode_integer(T value) {
  std::string output;
  append_integer(output, value);
  return output;
}

inline void append_sized_bytes(std::string& output, std::string_view bytes) {
  append_integer<uint32_t>(output, bytes.size());
  output += bytes;
}

// A read past the end returns zero or no bytes, and makes is_valid() false.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  std::string_view read_bytes(size_t size) {
    if (size > input_.size()) {
      is_valid_ = false;
      input_ = {};
      return {};
    }
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
  T read_integer() {
    T value = 0;
    const std::string_view bytes = read_bytes(sizeof(T));
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), bytes.size());
    return boost::endian::big_to_native(value);
  }

  std::string_view read_sized_bytes() { return read_bytes(read_integer<uint32_t>()); }

  [[nodiscard]] std::string_view get_remainder() const { return input_; }
  [[nodiscard]] bool is_valid() const { return is_valid_; }

 private:
  std::string_view input_;
  bool is_valid_ = true;
};

}  // namespace twinstore
