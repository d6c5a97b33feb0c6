#pragma once

#include <absl/strings/ascii.h>

#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/error.hpp>

#include "common/http.h"

namespace twinstore {

// A request with this header gets interim responses while its body arrives.
inline constexpr std::string_view kUploadProgressHeader = "twinstore-upload-progress";

// Parses one HTTP/1.1 request or response into plain strings. The caller enforces the body limit.
template <bool IsRequest>
class HttpParser final : public boost::beast::http::basic_parser<IsRequest> {
 public:
  using ParseError = boost::beast::error_code;
  using Text = boost::beast::string_view;

  explicit HttpParser(size_t max_header_bytes) : max_header_bytes_(max_header_bytes) {
    this->header_limit(max_header_bytes);
    this->body_limit(std::numeric_limits<uint64_t>::max());
  }

  // Removes what it has parsed from `input`. It returns at the end of the head, at the end of the message,
  // or when it needs more input; the caller then passes the rest of `input` again, with the new bytes.
  ParseError parse(std::string_view& input) {
    const bool had_head = this->is_header_done();
    ParseError error;
    while (!error && !input.empty() && !this->is_done() && this->is_header_done() == had_head) {
      const size_t size = this->put(boost::asio::buffer(input), error);
      input.remove_prefix(size);
      if (!had_head) head_bytes_ += size;
    }
    if (error == boost::beast::http::error::need_more) {
      // Beast limits neither chunk headers nor trailers.
      if (input.size() > max_header_bytes_) return boost::beast::http::error::header_limit;
      error = {};
    }
    return head_bytes_ > max_header_bytes_ ? boost::beast::http::error::header_limit : error;
  }

  std::conditional_t<IsRequest, HttpRequest, HttpResponse> message;
  // 10 for HTTP/1.0, 11 for HTTP/1.1.
  int version = 11;

 private:
  void on_request_impl(boost::beast::http::verb, Text method, Text target, int number, ParseError&) override {
    if constexpr (IsRequest) {
      message.method = method;
      message.target = target;
    }
    version = number;
  }

  void on_response_impl(int status, Text, int number, ParseError&) override {
    if constexpr (!IsRequest) message.status = status;
    version = number;
  }

  void on_field_impl(boost::beast::http::field, Text name, Text value, ParseError&) override {
    // Trailers are ignored.
    if (this->is_header_done()) return;
    if (message.headers.empty()) message.headers.reserve(8);
    absl::AsciiStrToLower(&message.headers.emplace_back(name, value).first);
  }

  size_t on_body_impl(Text data, ParseError&) override {
    message.body.append(data.data(), data.size());
    return data.size();
  }

  size_t on_chunk_body_impl(uint64_t, Text data, ParseError& error) override {
    return on_body_impl(data, error);
  }
  void on_header_impl(ParseError&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, ParseError&) override {}
  void on_chunk_header_impl(uint64_t, Text, ParseError&) override {}
  void on_finish_impl(ParseError&) override {}

  size_t max_header_bytes_;
  size_t head_bytes_ = 0;
};

// Appends `headers`, a content-length field and the empty line. The connection owns the framing fields,
// so they are left out of `headers`, and a line break inside a field becomes a space.
inline void append_http_fields(const HttpHeaders& headers, size_t body_size, std::string& output) {
  const auto append_text = [&](std::string_view text, std::string_view suffix) {
    output += text;
    std::replace_if(
        output.end() - text.size(), output.end(), [](char c) { return c == '\r' || c == '\n' || c == '\0'; },
        ' ');
    output += suffix;
  };
  for (const auto& [name, value] : headers) {
    if (name == "content-length" || name == "transfer-encoding") continue;
    append_text(name, ": ");
    append_text(value, "\r\n");
  }
  output += "content-length: ";
  output += fmt::format_int(body_size).c_str();
  output += "\r\n\r\n";
}

}  // namespace twinstore
