#pragma once

#include "transaction/commit_log_space.h"
#include "transaction/commit_router.h"
#include "transaction/staging/value_sender.h"

namespace twinstore {

// Stands before a node's CommitRouter. It stages the large values of a request in their volumes, and then
// commits the request with references to them.
class ValueStager {
 public:
  ValueStager(const NodeContext& context, CommitRouter& router) : context_(context), router_(router) {}

  // As in CommitRouter.
  void commit(RequestContext request, const v1::CommitRequest& body, const CommitOptions& options,
              CommitCompletion done);
  // For a ValueFragment, a ValueAck or a StageReply.
  void handle_message(NodeId sender, wire::PeerMessage& message);
  // Also call after a map change.
  void tick();

 private:
  enum class Stage : uint8_t { kWaitingForSpace, kStaging, kCommitting };

  // The values for one volume.
  struct Part {
    std::vector<ValueSender::Value> values;
    ValueSender::Transfers transfers;
    // For which the values are being sent, or are staged. 0 if they must be sent.
    Epoch epoch = 0;
    bool is_staged = false;
    Time resend_time{};
  };

  struct Call {
    RequestContext request;
    // Without the staged values.
    v1::CommitRequest body;
    CommitOptions options;
    CommitCompletion done;
    std::map<VolumeId, Part> parts;
    // Of the volumes of `parts`, when the values were assigned to them.
    std::map<VolumeId, uint32_t> split_counts;
    CommitLogSpace::Charge charge;
    Stage stage = Stage::kWaitingForSpace;
  };

  [[nodiscard]] bool should_stage(const v1::Mutation& mutation) const;
  // Whether all members receive the values before the owner logs them, so that no large entry takes the data
  // lane. It costs a round trip.
  [[nodiscard]] bool is_paced(const Call& call) const;
  [[nodiscard]] bool is_outdated(VolumeId volume, const Part& part) const;
  void add_value(Call& call, int mutation_index);
  bool try_reserve_space(Call& call);
  void advance_call(uint64_t call_id);
  void send_values(uint64_t call_id, const Call& call, VolumeId volume, Part& part);
  void send_request(uint64_t call_id, const Call& call, VolumeId volume, Duration timeout) const;
  void handle_reply(const wire::StageReply& reply);
  void handle_result(uint64_t call_id, Result<v1::CommitResponse> result, bool is_stored);
  void finish_call(uint64_t call_id, Result<v1::CommitResponse> result, bool is_stored = false);

  const NodeContext& context_;
  CommitRouter& router_;
  ValueSender sender_{context_};
  // Bounds the values that this node has in progress, as a commit log bounds its records (L11).
  CommitLogSpace space_{context_.commit_limits};
  // Call ids ascend.
  std::map<uint64_t, Call> calls_;
  uint64_t next_call_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinstore
