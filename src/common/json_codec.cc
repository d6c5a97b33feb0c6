#include "common/json_codec.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <boost/json.hpp>
#include <cmath>

#include "common/check.h"
#include "common/text.h"

namespace twinstore {
namespace {

namespace json = boost::json;
using google::protobuf::Message;
using google::protobuf::Reflection;
using Field = google::protobuf::FieldDescriptor;

void append_object(std::string& output, const Message& message);

// `text` must need no escapes.
void append_quoted(std::string& output, std::string_view text) {
  output += '"';
  output += text;
  output += '"';
}

void append_text(std::string& output, std::string_view text) {
  // Without an early exit the loop is vectorized.
  uint8_t needs_escapes = 0;
  for (const uint8_t byte : text)
    needs_escapes |= static_cast<uint8_t>(byte < ' ' || byte == '"' || byte == '\\');
  if (needs_escapes == 0) return append_quoted(output, text);
  json::serializer serializer;
  serializer.reset(json::string_view(text));
  std::array<char, 4096> buffer{};
  while (!serializer.done()) output += serializer.read(buffer.data(), buffer.size());
}

void append_double(std::string& output, double number) {
  if (!std::isfinite(number))
    return append_quoted(output, std::isnan(number) ? "NaN" : number > 0 ? "Infinity" : "-Infinity");
  output += json::serialize(json::value(number));
}

// Appends element `index` of a repeated field, or a singular field.
void append_value(std::string& output, const Message& message, const Reflection& reflection,
                  const Field* field, int index) {
#define TWINSTORE_GET(type, ...)                                                                         \
  (field->is_repeated() ? reflection.GetRepeated##type(message, field, index __VA_OPT__(, ) __VA_ARGS__) \
                        : reflection.Get##type(message, field __VA_OPT__(, ) __VA_ARGS__))
  switch (field->cpp_type()) {
    case Field::CPPTYPE_INT32:
      output += fmt::format_int(TWINSTORE_GET(Int32)).c_str();
      return;
    case Field::CPPTYPE_UINT32:
      output += fmt::format_int(TWINSTORE_GET(UInt32)).c_str();
      return;
    case Field::CPPTYPE_INT64:
      return append_quoted(output, fmt::format_int(TWINSTORE_GET(Int64)).c_str());
    case Field::CPPTYPE_UINT64:
      return append_quoted(output, fmt::format_int(TWINSTORE_GET(UInt64)).c_str());
    case Field::CPPTYPE_FLOAT:
      return append_double(output, TWINSTORE_GET(Float));
    case Field::CPPTYPE_DOUBLE:
      return append_double(output, TWINSTORE_GET(Double));
    case Field::CPPTYPE_BOOL:
      output += TWINSTORE_GET(Bool) ? "true" : "false";
      return;
    case Field::CPPTYPE_ENUM: {
      const int number = TWINSTORE_GET(EnumValue);
      if (const auto* known = field->enum_type()->FindValueByNumber(number))
        return append_quoted(output, known->name());
      output += fmt::format_int(number).c_str();
      return;
    }
    case Field::CPPTYPE_STRING: {
      std::string scratch;
      const std::string& text = TWINSTORE_GET(StringReference, &scratch);
      if (field->type() != Field::TYPE_BYTES) return append_text(output, text);
      return append_quoted(output, absl::Base64Escape(text));
    }
    case Field::CPPTYPE_MESSAGE:
      return append_object(output, TWINSTORE_GET(Message));
  }
#undef TWINSTORE_GET
}

void append_object(std::string& output, const Message& message) {
  const auto& type = *message.GetDescriptor();
  const Reflection& reflection = *message.GetReflection();
  output += '{';
  for (int field_index = 0; field_index < type.field_count(); ++field_index) {
    const Field* field = type.field(field_index);
    TWINSTORE_CHECK(!field->is_map());
    if (field->has_presence() && !reflection.HasField(message, field)) continue;
    if (output.back() != '{') output += ',';
    append_quoted(output, field->json_name());
    output += ':';
    if (!field->is_repeated()) {
      append_value(output, message, reflection, field, 0);
      continue;
    }
    output += '[';
    const int count = reflection.FieldSize(message, field);
    for (int index = 0; index < count; ++index) {
      if (index != 0) output += ',';
      append_value(output, message, reflection, field, index);
    }
    output += ']';
  }
  output += '}';
}

// The message of an error below continues the path of its value; each caller prepends its own part.
tl::unexpected<Error> make_type_error(const json::value& value, std::string_view expected) {
  const std::string actual = value.is_string() ? quote_text(value.get_string())
                             : value.is_structured()
                                 ? fmt::format("an {}", std::string_view(to_string(value.kind())))
                                 : json::serialize(value);
  return make_error(ErrorCode::kInvalidArgument, " is {}; expected {}", actual, expected);
}

template <typename Number>
std::optional<Number> decode_number(const json::value& value) {
  Number number{};
  if (const json::string* text = value.if_string()) {
    if constexpr (std::is_integral_v<Number>) {
      if (absl::SimpleAtoi({text->data(), text->size()}, &number)) return number;
    } else if (double parsed = 0; absl::SimpleAtod({text->data(), text->size()}, &parsed)) {
      return static_cast<Number>(parsed);
    }
    return std::nullopt;
  }
  // After normalize_integers(), a double is a fraction or is too large.
  if (std::is_integral_v<Number> && value.is_double()) return std::nullopt;
  json::error_code error;
  number = value.to_number<Number>(error);
  return error ? std::nullopt : std::optional(number);
}

std::optional<int> decode_enum(const json::value& value, const Field* field) {
  if (!value.is_string()) return decode_number<int32_t>(value);
  const auto* known = field->enum_type()->FindValueByName(std::string(value.get_string().subview()));
  return known == nullptr ? std::nullopt : std::optional(known->number());
}

std::optional<std::string> decode_string(const json::value& value, const Field* field) {
  const json::string* text = value.if_string();
  if (text == nullptr) return std::nullopt;
  if (field->type() != Field::TYPE_BYTES) return std::string(text->subview());
  const absl::string_view encoded(text->data(), text->size());
  std::string bytes;
  if (absl::Base64Unescape(encoded, &bytes) || absl::WebSafeBase64Unescape(encoded, &bytes)) return bytes;
  return std::nullopt;
}

Result<> decode_object(const json::value& value, Message& message);

// Appends to a repeated field, or sets a singular field.
Result<> decode_value(const json::value& value, Message& message, const Field* field) {
  const auto& reflection = *message.GetReflection();
  const auto store = [&](auto decoded, auto add, auto set, std::string_view expected) -> Result<> {
    if (!decoded) return make_type_error(value, expected);
    (reflection.*(field->is_repeated() ? add : set))(&message, field, std::move(*decoded));
    return {};
  };
  switch (field->cpp_type()) {
    case Field::CPPTYPE_INT32:
      return store(decode_number<int32_t>(value), &Reflection::AddInt32, &Reflection::SetInt32,
                   "a 32-bit integer");
    case Field::CPPTYPE_UINT32:
      return store(decode_number<uint32_t>(value), &Reflection::AddUInt32, &Reflection::SetUInt32,
                   "an unsigned 32-bit integer");
    case Field::CPPTYPE_INT64:
      return store(decode_number<int64_t>(value), &Reflection::AddInt64, &Reflection::SetInt64,
                   "a 64-bit integer");
    case Field::CPPTYPE_UINT64:
      return store(decode_number<uint64_t>(value), &Reflection::AddUInt64, &Reflection::SetUInt64,
                   "an unsigned 64-bit integer");
    case Field::CPPTYPE_FLOAT:
      return store(decode_number<float>(value), &Reflection::AddFloat, &Reflection::SetFloat, "a number");
    case Field::CPPTYPE_DOUBLE:
      return store(decode_number<double>(value), &Reflection::AddDouble, &Reflection::SetDouble, "a number");
    case Field::CPPTYPE_BOOL:
      return store(value.if_bool(), &Reflection::AddBool, &Reflection::SetBool, "true or false");
    case Field::CPPTYPE_ENUM:
      return store(decode_enum(value, field), &Reflection::AddEnumValue, &Reflection::SetEnumValue,
                   "a value of " + field->enum_type()->name());
    case Field::CPPTYPE_STRING:
      return store(decode_string(value, field), &Reflection::AddString, &Reflection::SetString,
                   field->type() == Field::TYPE_BYTES ? "base64 text" : "a string");
    case Field::CPPTYPE_MESSAGE:
      break;
  }
  return decode_object(value, field->is_repeated() ? *reflection.AddMessage(&message, field)
                                                   : *reflection.MutableMessage(&message, field));
}

Result<> decode_field(const json::value& value, Message& message, const Field* field) {
  if (value.is_null()) return {};
  if (const auto* group = field->containing_oneof()) {
    if (const Field* other = message.GetReflection()->GetOneofFieldDescriptor(message, group)) {
      return make_error(ErrorCode::kInvalidArgument, " cannot be set together with {}", other->json_name());
    }
  }
  if (!field->is_repeated()) return decode_value(value, message, field);
  if (!value.is_array()) return make_type_error(value, "an array");
  for (size_t index = 0; index < value.get_array().size(); ++index) {
    if (auto decoded = decode_value(value.get_array()[index], message, field); !decoded) {
      return make_error(ErrorCode::kInvalidArgument, "[{}]{}", index, decoded.error().message);
    }
  }
  return {};
}

Result<> decode_object(const json::value& value, Message& message) {
  if (!value.is_object()) return make_type_error(value, "an object");
  const auto& type = *message.GetDescriptor();
  for (const auto& [name, member] : value.get_object()) {
    const Field* field = type.FindFieldByCamelcaseName(std::string(name));
    if (field == nullptr) field = type.FindFieldByName(std::string(name));
    if (field == nullptr)
      return make_error(ErrorCode::kInvalidArgument, " has the unknown field {}", quote_text(name));
    if (auto decoded = decode_field(member, message, field); !decoded) {
      return make_error(ErrorCode::kInvalidArgument, ".{}{}", field->json_name(), decoded.error().message);
    }
  }
  return {};
}

size_t count_members(const json::value& value) {
  size_t count = 0;
  if (const json::object* object = value.if_object()) {
    for (const auto& member : *object) count += 1 + count_members(member.value());
  } else if (const json::array* array = value.if_array()) {
    for (const json::value& element : *array) count += count_members(element);
  }
  return count;
}

// The punctuation outside strings.
struct PunctuationCounts {
  size_t colon_count = 0;
  // An upper bound of the number of values.
  size_t element_count = 0;
  bool has_fraction_or_exponent = false;
};

// Returns the index of the quote that closes the string at `start`, or one beyond `text`.
size_t find_string_end(std::string_view text, size_t start) {
  size_t index = std::min(text.find('"', start + 1), text.size());
  if (text[index - 1] != '\\') return index;
  for (index = start + 1; index < text.size() && text[index] != '"'; ++index) {
    if (text[index] == '\\') ++index;
  }
  return index;
}

PunctuationCounts count_punctuation(std::string_view text) {
  PunctuationCounts counts;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == ':') ++counts.colon_count;
    if (character == ',' || character == '{' || character == '[') ++counts.element_count;
    if ((character == '.' || character == 'e' || character == 'E') && index > 0 &&
        absl::ascii_isdigit(text[index - 1]))
      counts.has_fraction_or_exponent = true;
    if (character == '"') index = find_string_end(text, index);
  }
  return counts;
}

Result<> check_member_count(const json::value& document, const PunctuationCounts& counts) {
  if (count_members(document) == counts.colon_count) return {};
  return make_error(ErrorCode::kInvalidArgument, "a JSON object has two fields with the same name");
}

// Returns the value of an unsigned JSON number if it is exactly an integer below 2^53. The sender may have
// rounded a larger floating-point number.
std::optional<uint64_t> parse_exact_integer(std::string_view number) {
  constexpr int64_t kMaxExponent = 15;
  std::string digits(number.substr(0, number.find_first_of("eE")));
  if (digits.find_first_not_of("0.") == std::string::npos) return 0;
  int32_t written_exponent = 0;
  if (digits.size() < number.size() &&
      !absl::SimpleAtoi(std::string(number.substr(digits.size() + 1)), &written_exponent))
    return std::nullopt;
  int64_t exponent = written_exponent;
  if (const size_t point_index = digits.find('.'); point_index != std::string::npos) {
    digits.erase(point_index, 1);
    exponent -= static_cast<int64_t>(digits.size() - point_index);
  }
  for (; digits.back() == '0'; digits.pop_back()) ++exponent;
  if (exponent < 0 || exponent > kMaxExponent) return std::nullopt;
  digits.append(exponent, '0');
  uint64_t integer = 0;
  if (!absl::SimpleAtoi(digits, &integer) || integer >= uint64_t{1} << 53) return std::nullopt;
  return integer;
}

// Rewrites numbers such as 5.0 and 1e3 in the valid JSON `text` as integers, because the parser does not
// round doubles correctly.
std::string normalize_integers(std::string_view text) {
  std::string output;
  for (size_t start = 0, end = 0; start < text.size(); start = end) {
    std::optional<uint64_t> integer;
    if (absl::ascii_isdigit(text[start])) {
      end = std::min(text.find_first_not_of("0123456789.eE+-", start), text.size());
      integer = parse_exact_integer(text.substr(start, end - start));
    } else {
      end = (text[start] == '"' ? find_string_end(text, start) : start) + 1;
    }
    if (integer) {
      output += std::to_string(*integer);
    } else {
      output += text.substr(start, end - start);
    }
  }
  return output;
}

}  // namespace

Result<> check_element_count(size_t count) {
  if (count <= kMaxElementCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the request has more than {} elements; the limit is {} operations", kMaxElementCount,
                    kMaxOperationCount);
}

std::string encode_json(const Message& message) {
  std::string output;
  // Enough for base64, so that a large value is not copied again.
  output.reserve((message.ByteSizeLong() / 2 * 3) + 64);
  append_object(output, message);
  return output;
}

std::string describe_json_error(std::string_view text) {
  json::error_code error;
  json::parser parser;
  const std::string_view parsed = text.substr(0, parser.write(text.data(), text.size(), error));
  const auto is_character_start = [](char byte) { return (byte & 0xc0) != 0x80; };
  const auto column = std::ranges::count_if(parsed.substr(parsed.rfind('\n') + 1), is_character_start) + 1;
  const std::string line = text.find('\n') == std::string_view::npos
                               ? ""
                               : fmt::format("line {}, ", std::ranges::count(parsed, '\n') + 1);
  return fmt::format("invalid JSON at {}column {}: {}", line, column, error.message());
}

Result<> check_unique_fields(std::string_view text, const json::value& document) {
  return check_member_count(document, count_punctuation(text));
}

Result<> decode_json(std::string_view text, Message& message) {
  const PunctuationCounts counts = count_punctuation(text);
  if (auto valid = check_element_count(counts.element_count); !valid) return valid;
  if (!is_valid_utf8(text))
    return make_error(ErrorCode::kInvalidArgument, "the JSON body is not valid UTF-8");
  json::error_code error;
  json::monotonic_resource arena;
  json::value document = json::parse(text, error, &arena);
  if (!error && counts.has_fraction_or_exponent)
    document = json::parse(normalize_integers(text), error, &arena);
  if (error) return make_error(ErrorCode::kInvalidArgument, "{}", describe_json_error(text));
  // The parser keeps the last of two members with one name, which would drop conditions or mutations.
  if (auto unique = check_member_count(document, counts); !unique) return unique;
  message.Clear();
  return decode_object(document, message).map_error([](Error failure) {
    const std::string& path = failure.message;
    failure.message = path.starts_with('.') ? path.substr(1) : "the request" + path;
    return failure;
  });
}

}  // namespace twinstore
