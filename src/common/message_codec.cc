#include "common/message_codec.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/unknown_field_set.h>
#include <google/protobuf/wire_format_lite.h>
#include <spdlog/spdlog.h>

#include "common/json_codec.h"
#include "common/text.h"

namespace twinstore {
namespace {

namespace protobuf = google::protobuf;

// By default the library writes a line to stderr for each string with invalid UTF-8 that a client sends.
void log_protobuf_message(protobuf::LogLevel level, const char* /*file*/, int /*line*/,
                          const std::string& message) {
  spdlog::log(level == protobuf::LOGLEVEL_FATAL ? spdlog::level::critical : spdlog::level::debug,
              "protobuf: {}", message);
}
[[maybe_unused]] protobuf::LogHandler* const kDefaultLogHandler =
    protobuf::SetLogHandler(log_protobuf_message);

// Adds the fields of the message at `input` to `count`, with those of its nested messages and of unknown
// groups. It stops after kMaxElementCount, or at malformed input, which the parser then refuses.
void count_fields(protobuf::io::CodedInputStream& input, const protobuf::Descriptor& type, size_t& count) {
  using Format = protobuf::internal::WireFormatLite;
  int group_depth = 0;
  for (uint32_t tag = 0; count <= kMaxElementCount && (tag = input.ReadTag()) != 0; ++count) {
    const Format::WireType wire_type = Format::GetTagWireType(tag);
    const auto* field = group_depth > 0 ? nullptr : type.FindFieldByNumber(Format::GetTagFieldNumber(tag));
    if (wire_type == Format::WIRETYPE_START_GROUP || wire_type == Format::WIRETYPE_END_GROUP) {
      group_depth += wire_type == Format::WIRETYPE_START_GROUP ? 1 : -1;
    } else if (wire_type == Format::WIRETYPE_LENGTH_DELIMITED && field != nullptr &&
               field->message_type() != nullptr) {
      const auto limit = input.ReadLengthAndPushLimit();
      count_fields(input, *field->message_type(), count);
      input.PopLimit(limit);
    } else if (!Format::SkipField(&input, tag)) {
      return;
    }
  }
}

// Returns the path of the first string field with invalid UTF-8, such as "mutations[2].key".
std::optional<std::string> find_invalid_string(std::string_view body, const protobuf::Descriptor& type) {
  protobuf::UnknownFieldSet fields;
  if (!fields.ParseFromArray(body.data(), static_cast<int>(body.size()))) return std::nullopt;
  std::vector<int> counts(type.field_count());
  for (int index = 0; index < fields.field_count(); ++index) {
    const protobuf::UnknownField& encoded = fields.field(index);
    const protobuf::FieldDescriptor* field = type.FindFieldByNumber(encoded.number());
    if (field == nullptr || encoded.type() != protobuf::UnknownField::TYPE_LENGTH_DELIMITED) continue;
    std::string path = field->json_name();
    if (field->is_repeated()) path += fmt::format("[{}]", counts[field->index()]++);
    if (field->type() == protobuf::FieldDescriptor::TYPE_STRING &&
        !is_valid_utf8(encoded.length_delimited())) {
      return path;
    }
    if (field->message_type() == nullptr) continue;
    if (auto inner = find_invalid_string(encoded.length_delimited(), *field->message_type())) {
      return fmt::format("{}.{}", path, *inner);
    }
  }
  return std::nullopt;
}

Result<> decode_protobuf(std::string_view body, protobuf::Message& message) {
  if (body.size() > kMaxElementCount) {
    protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(body.data()),
                                         static_cast<int>(body.size()));
    size_t count = 0;
    count_fields(input, *message.GetDescriptor(), count);
    if (auto valid = check_element_count(count); !valid) return valid;
  }
  if (message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    message.DiscardUnknownFields();
    return {};
  }
  if (const auto path = find_invalid_string(body, *message.GetDescriptor())) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not valid UTF-8", *path);
  }
  return make_error(ErrorCode::kInvalidArgument, "the body is not a valid protobuf {}",
                    message.GetTypeName());
}

}  // namespace

std::string_view get_content_type(Codec codec) {
  return codec == Codec::kJson ? "application/json" : "application/proto";
}

std::optional<Codec> parse_content_type(std::string_view content_type) {
  if (content_type == get_content_type(Codec::kProtobuf)) return Codec::kProtobuf;
  const std::vector<std::string> parts =
      absl::StrSplit(absl::AsciiStrToLower(std::string(content_type)), ';');
  for (size_t index = 1; index < parts.size(); ++index) {
    const auto parameter = absl::StripAsciiWhitespace(parts[index]);
    if (absl::StartsWith(parameter, "charset=") && parameter != "charset=utf-8" &&
        parameter != "charset=\"utf-8\"") {
      return std::nullopt;
    }
  }
  const std::string media_type(absl::StripAsciiWhitespace(parts[0]));
  for (const Codec codec : {Codec::kProtobuf, Codec::kJson}) {
    if (media_type == get_content_type(codec)) return codec;
  }
  return std::nullopt;
}

std::string encode_message(const protobuf::Message& message, Codec codec) {
  return codec == Codec::kJson ? encode_json(message) : message.SerializeAsString();
}

Result<> decode_message(std::string_view body, Codec codec, protobuf::Message& message) {
  return codec == Codec::kJson ? decode_json(body, message) : decode_protobuf(body, message);
}

}  // namespace twinstore
