#include "common/request_trace.h"

#include <absl/strings/ascii.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>

#include "common/text.h"

namespace twinstore {
namespace {

// C0, DEL or C1, in valid UTF-8. A terminal may obey any of them.
bool has_control_character(std::string_view text) {
  const auto is_c1 = [](char lead, char next) { return lead == '\xc2' && static_cast<uint8_t>(next) < 0xa0; };
  return std::ranges::any_of(text, absl::ascii_iscntrl) ||
         std::ranges::adjacent_find(text, is_c1) != text.end();
}

}  // namespace

std::string RequestId::format() const { return fmt::format("{}-{:x}", node, micros); }

std::optional<RequestId> RequestId::parse(std::string_view text) {
  RequestId id;
  const auto [separator, node_error] = std::from_chars(text.begin(), text.end(), id.node);
  if (node_error != std::errc() || separator == text.end() || *separator != '-') return std::nullopt;
  const auto [end, error] = std::from_chars(separator + 1, text.end(), id.micros, 16);
  return error == std::errc() && end == text.end() ? std::optional(id) : std::nullopt;
}

uint32_t hash_office(const RequestTrace* trace) {
  return trace == nullptr ? 0 : XXH32(trace->office.data(), trace->office.size(), 0);
}

std::string encode_actor(std::string_view actor) {
  std::string value;
  for (const char byte : actor) {
    if (absl::ascii_isgraph(byte) && byte != '%') {
      value += byte;
    } else {
      value += fmt::format("%{:02X}", static_cast<uint8_t>(byte));
    }
  }
  return value;
}

Result<std::string> decode_actor(std::string_view header_value) {
  const auto refuse = [&](std::string_view expectation) {
    return make_error(ErrorCode::kInvalidArgument, "Twinstore-Actor is {}; expected {}",
                      quote_text(header_value), expectation);
  };
  std::string actor;
  for (std::string_view rest = header_value; !rest.empty();) {
    auto byte = static_cast<uint8_t>(rest.front());
    const std::string_view digits = rest.substr(1, byte == '%' ? 2 : 0);
    if (byte == '%' &&
        (digits.size() < 2 || std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()))
      return refuse("two hexadecimal digits after each %");
    actor += static_cast<char>(byte);
    rest.remove_prefix(1 + digits.size());
  }
  if (actor.size() > kMaxActorBytes)
    return refuse(fmt::format("at most {} bytes after decoding", kMaxActorBytes));
  if (!is_valid_utf8(actor) || has_control_character(actor))
    return refuse("percent-encoded UTF-8 without control characters");
  return actor;
}

}  // namespace twinstore
