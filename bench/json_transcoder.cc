#include "bench/json_transcoder.h"

#include "common/check.h"
#include "common/json_codec.h"
#include "common/message_codec.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {
namespace {

template <typename Request, typename Response>
void transcode_call(HttpRequest& request, Completion<HttpResponse>& done) {
  Request message;
  TWINSTORE_CHECK(message.ParseFromString(request.body));
  request.body = encode_json(message);
  for (auto& [name, value] : request.headers) {
    if (name == "content-type") value = get_content_type(Codec::kJson);
  }
  done = [on_reply = std::move(done)](Result<HttpResponse> reply) {
    if (reply && reply->status == 200) {
      Response response;
      if (const Result<> result = decode_json(reply->body, response); !result)
        return on_reply(tl::unexpected(result.error()));
      reply->body = response.SerializeAsString();
    }
    on_reply(std::move(reply));
  };
}

}  // namespace

void JsonTranscoder::send(const std::string& origin, HttpRequest request, Duration timeout,
                          Completion<HttpResponse> done) {
  if (request.target.ends_with("/Get")) transcode_call<v1::GetRequest, v1::GetResponse>(request, done);
  if (request.target.ends_with("/Commit"))
    transcode_call<v1::CommitRequest, v1::CommitResponse>(request, done);
  if (request.target.ends_with("/Scan")) transcode_call<v1::ScanRequest, v1::ScanResponse>(request, done);
  http_client_.send(origin, std::move(request), timeout, std::move(done));
}

}  // namespace twinstore
