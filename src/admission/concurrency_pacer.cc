#include "admission/concurrency_pacer.h"

namespace twinstore {
namespace {

constexpr int kMaxActiveCount = 2;
constexpr size_t kFetchBytes = 64 << 10;

}  // namespace

class ConcurrencyPacer::Permit final : public ResyncPermit {
 public:
  explicit Permit(ConcurrencyPacer& pacer) : pacer_(pacer) { ++pacer_.active_count_; }
  ~Permit() override {
    --pacer_.active_count_;
    pacer_.grant_soon();
  }

  [[nodiscard]] size_t get_max_bytes() const override { return kFetchBytes; }
  void record_reply(size_t /*bytes*/) override {}

 private:
  ConcurrencyPacer& pacer_;
};

void ConcurrencyPacer::request_permit(ResyncDemand demand, Grant grant) {
  waiting_.emplace(std::pair(demand.full_copy_count, demand.full_site_count), std::move(grant));
  grant_soon();
}

void ConcurrencyPacer::grant_soon() {
  if (waiting_.empty()) return;
  runtime_.post(lifetime_.bind([this] {
    while (active_count_ < kMaxActiveCount && !waiting_.empty()) {
      waiting_.extract(waiting_.begin()).mapped()(std::make_unique<Permit>(*this));
    }
  }));
}

}  // namespace twinstore
