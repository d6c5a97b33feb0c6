#include "admission/link_sender.h"

#include <gtest/gtest.h>

#include <cmath>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

using Seconds = std::chrono::duration<double>;
constexpr NodeId kTarget = 100;

struct LinkOptions {
  double mbit = 200;
  Duration round_trip_time = 4ms;
  int sender_count = 3;
  // Poisson arrivals: half of the bytes in 2 KB writes, and half in photos of 10 to 600 KB.
  double live_mbit = 0;
  // The mean of an exponential delay of each acknowledgement, as on a busy receiver.
  Duration mean_jitter{};
  ControlOptions control;
};

// One FIFO bottleneck, shared by open-loop live traffic and by senders that always have data.
class SimulatedLink {
 public:
  struct Measurement {
    // Resync's share of the capacity that live traffic left.
    double spare_capacity_fraction = 0;
    // The time that live writes spent in the queue.
    Duration median_delay{};
    Duration p99_delay{};
    std::vector<double> sender_mbit;
  };

  class Sender final : public Transport {
   public:
    explicit Sender(SimulatedLink& link) : link_(link), sender_(link.options.control, link.runtime_, *this) {}

    void set_peer_address(PeerId /*peer*/, const std::string& /*address*/) override {}
    [[nodiscard]] size_t get_queued_bytes(PeerId /*peer*/, Lane /*lane*/) const override { return 0; }
    void send(PeerId /*peer*/, Lane /*lane*/, wire::PeerMessage message) override {
      const wire::FetchReply::Fragment& fragment = message.fetch_reply().fragment();
      if (fragment.offset() + fragment.data().size() == fragment.total_bytes()) --reply_count_;
      if (link_.is_cut) return;
      wire::FragmentAck ack;
      ack.set_sequence(fragment.sequence());
      ack.set_loop_delay_us(link_.options.mean_jitter / 1us);
      const Duration delay = link_.transmit(static_cast<double>(fragment.data().size())) +
                             link_.options.round_trip_time +
                             link_.draw_exponential(link_.options.mean_jitter);
      link_.runtime_.schedule(delay, [this, ack] {
        sender_.handle_ack(kTarget, ack);
        add_replies();
      });
    }

    void tick() {
      sender_.tick();
      if (!sender_.is_limiting()) reply_count_ = 0;
      add_replies();
      link_.runtime_.schedule(50ms, [this] { tick(); });
    }
    [[nodiscard]] uint64_t get_sent_bytes() const { return sender_.get_sent_bytes(); }

    bool is_last_copy = false;
    bool is_enabled = true;

   private:
    void add_replies() {
      if (!is_enabled) return;
      for (int count = kReplyCount - std::exchange(reply_count_, kReplyCount); count > 0; --count) {
        wire::FetchReply reply;
        reply.add_entries(std::string(256 << 10, 'x'));
        sender_.send_reply(kTarget, reply, is_last_copy);
      }
    }

    static constexpr int kReplyCount = 4;
    SimulatedLink& link_;
    LinkSender sender_;
    int reply_count_ = 0;
  };

  explicit SimulatedLink(LinkOptions link_options) : options(link_options) {
    for (int index = 0; index < options.sender_count; ++index) {
      Sender& sender = senders.emplace_back(*this);
      runtime_.schedule(index * 7ms, [&sender] { sender.tick(); });
    }
    send_live_traffic(2000, 2000);
    send_live_traffic(10'000, 600'000);
  }

  Measurement run_for(Duration duration) {
    Measurement result;
    const double mbit_per_byte = 8e-6 / Seconds(duration).count();
    std::vector<uint64_t> start_bytes;
    start_bytes.reserve(senders.size());
    for (const Sender& sender : senders) start_bytes.push_back(sender.get_sent_bytes());
    live_bytes_ = 0;
    live_delays_.clear();
    runtime_.run_for(duration);
    for (size_t index = 0; index < senders.size(); ++index) {
      const double mbit =
          static_cast<double>(senders[index].get_sent_bytes() - start_bytes[index]) * mbit_per_byte;
      result.sender_mbit.push_back(mbit);
      result.spare_capacity_fraction += mbit / (options.mbit - live_bytes_ * mbit_per_byte);
    }
    if (live_delays_.empty()) return result;
    std::ranges::sort(live_delays_);
    result.median_delay = live_delays_[live_delays_.size() / 2];
    result.p99_delay = live_delays_[live_delays_.size() * 99 / 100];
    return result;
  }

  LinkOptions options;
  bool is_cut = false;
  std::deque<Sender> senders;

 private:
  // Returns the time until the bytes have left the bottleneck.
  Duration transmit(double bytes) {
    idle_time_ = std::max(idle_time_, runtime_.now()) +
                 std::chrono::ceil<Duration>(Seconds(bytes * 8e-6 / options.mbit));
    return idle_time_ - runtime_.now();
  }

  static double draw_uniform(std::mt19937_64& generator) {
    return static_cast<double>((generator() >> 11) + 1) * 0x1p-53;
  }
  Duration draw_exponential(Duration mean) {
    return std::chrono::ceil<Duration>(-std::log(draw_uniform(jitter_generator_)) * mean);
  }

  void send_live_traffic(double min_bytes, double max_bytes) {
    if (options.live_mbit == 0) return;
    live_delays_.push_back(std::max(0ns, idle_time_ - runtime_.now()));
    const double bytes = min_bytes * std::pow(max_bytes / min_bytes, draw_uniform(live_generator_));
    transmit(bytes);
    live_bytes_ += bytes;
    const double mean_bytes =
        max_bytes > min_bytes ? (max_bytes - min_bytes) / std::log(max_bytes / min_bytes) : min_bytes;
    const Seconds gap(-std::log(draw_uniform(live_generator_)) * mean_bytes * 8e-6 / (options.live_mbit / 2));
    runtime_.schedule(std::chrono::ceil<Duration>(gap),
                      [=, this] { send_live_traffic(min_bytes, max_bytes); });
  }

  ManualRuntime runtime_;
  // Separate, so that the live traffic is the same with and without senders.
  std::mt19937_64 live_generator_{runtime_.generate_random()};
  std::mt19937_64 jitter_generator_{runtime_.generate_random()};
  Time idle_time_{};
  double live_bytes_ = 0;
  std::vector<Duration> live_delays_;
};

SimulatedLink::Measurement measure_steady_state(const LinkOptions& options) {
  SimulatedLink link(options);
  link.run_for(2s);
  return link.run_for(20s);
}

TEST(LinkSenderTest, UsesSpareCapacityAndAddsLittleDelay) {
  for (const LinkOptions& options :
       std::initializer_list<LinkOptions>{{.sender_count = 1, .live_mbit = 60},
                                          {.live_mbit = 5},
                                          {.live_mbit = 60},
                                          {.live_mbit = 150},
                                          {.mbit = 100, .live_mbit = 60},
                                          {.sender_count = 24, .live_mbit = 60},
                                          {.round_trip_time = 1ms, .live_mbit = 60},
                                          {.live_mbit = 60, .mean_jitter = 1ms},
                                          {.live_mbit = 60, .mean_jitter = 3ms}}) {
    SCOPED_TRACE(testing::Message() << options.mbit << " Mb/s, live " << options.live_mbit << " Mb/s, "
                                    << options.sender_count << " senders, round trip "
                                    << options.round_trip_time / 1us << " us, jitter "
                                    << options.mean_jitter / 1us << " us");
    LinkOptions without_resync = options;
    without_resync.sender_count = 0;
    const auto baseline = measure_steady_state(without_resync);
    const auto result = measure_steady_state(options);
    EXPECT_GE(result.spare_capacity_fraction, 0.85);
    // A full link holds one round trip of data, which a burst may find ahead of it, plus the standing queue.
    const Duration max_added_delay = options.round_trip_time + 2 * options.mean_jitter + 3ms;
    EXPECT_LE((result.p99_delay - baseline.p99_delay) / 1us, max_added_delay / 1us);
  }
}

TEST(LinkSenderTest, FollowsChangesOfLinkRateWithinOneSecond) {
  SimulatedLink link({.live_mbit = 1});
  link.run_for(2s);
  for (const double mbit : {100, 50, 1000}) {
    link.options.mbit = mbit;
    link.run_for(1s);
    const auto result = link.run_for(2s);
    EXPECT_GE(result.spare_capacity_fraction, 0.9) << mbit;
    EXPECT_LE(result.median_delay / 1us, 3000) << mbit;
  }
}

TEST(LinkSenderTest, LateSenderConvergesOnEqualShare) {
  SimulatedLink link({.sender_count = 2, .live_mbit = 60});
  link.senders[1].is_enabled = false;
  link.run_for(5s);
  link.senders[1].is_enabled = true;
  link.run_for(20s);
  const auto result = link.run_for(20s);
  EXPECT_NEAR(result.sender_mbit[1] / result.sender_mbit[0], 1, 0.5);
}

TEST(LinkSenderTest, LastCopyTakesLargerShare) {
  SimulatedLink link({.live_mbit = 60});
  link.senders[0].is_last_copy = true;
  link.run_for(10s);
  const auto result = link.run_for(20s);
  EXPECT_GT(result.sender_mbit[0], 2 * std::max(result.sender_mbit[1], result.sender_mbit[2]));
}

TEST(LinkSenderTest, KeepsSendingWhenDelayNeverReachesTarget) {
  SimulatedLink link({.sender_count = 1});
  link.run_for(2s);
  link.options.round_trip_time = 10ms;
  link.run_for(5s);
  EXPECT_GT(link.run_for(5s).sender_mbit[0], 1.5);
}

TEST(LinkSenderTest, ResumesAfterLostFragments) {
  SimulatedLink link({});
  link.run_for(2s);
  link.is_cut = true;
  link.run_for(10s);
  link.is_cut = false;
  link.run_for(3s);
  EXPECT_GE(link.run_for(2s).spare_capacity_fraction, 0.9);
}

TEST(LinkSenderTest, FixedRateIgnoresDelay) {
  const auto result = measure_steady_state(
      {.live_mbit = 60,
       .control = {.resync_pacing = ResyncPacing::kFixedRate, .resync_bytes_per_second = 2'500'000}});
  for (const double mbit : result.sender_mbit) EXPECT_NEAR(mbit, 20, 0.5);
}

TEST(LinkSenderTest, UnpacedSendersBuildLongQueue) {
  const auto result =
      measure_steady_state({.live_mbit = 60, .control = {.resync_pacing = ResyncPacing::kOff}});
  EXPECT_GT(result.median_delay / 1ms, 50);
}

}  // namespace
}  // namespace twinstore
