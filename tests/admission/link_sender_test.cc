#include "admission/link_sender.h"

#include <gtest/gtest.h>

#include <cmath>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

using Seconds = std::chrono::duration<double>;
constexpr NodeId kTarget = 100;
constexpr int kForward = 0;
constexpr int kReverse = 1;

struct LinkOptions {
  double mbit = 200;
  Duration round_trip_time = 4ms;
  int sender_count = 3;
  // Poisson arrivals of 2 KB writes, and of photos of 10 to 600 KB, which are this fraction of the bytes.
  double photo_fraction = 0.5;
  double live_mbit = 0;
  double reverse_live_mbit = 0;
  // Whether the senders get notice of photos.
  bool announces_bursts = false;
  // The mean of an exponential delay of each acknowledgement, as on a busy receiver.
  Duration mean_jitter{};
  ControlOptions control;
};

// One FIFO bottleneck per direction, shared by open-loop live traffic and by senders that always have data.
class SimulatedLink {
 public:
  struct Measurement {
    // Resync's share of the capacity that live traffic left.
    double spare_capacity_fraction = 0;
    // The time that live writes spent in the queue.
    Duration median_delay{};
    Duration p99_delay{};
    // The same for a write that crosses in both directions, one after the other.
    Duration p99_round_trip_delay{};
    std::vector<double> sender_mbit;
    double fragments_per_second = 0;
  };

  class Sender final : public Transport {
   public:
    explicit Sender(SimulatedLink& link) : link_(link), sender_(link.options.control, link.runtime_, *this) {}

    void set_peer_address(PeerId /*peer*/, const std::string& /*address*/) override {}
    [[nodiscard]] size_t get_queued_bytes(PeerId /*peer*/, Lane /*lane*/) const override { return 0; }
    void send(PeerId /*peer*/, Lane /*lane*/, wire::PeerMessage message) override {
      const wire::FetchReply::Fragment& fragment = message.fetch_reply().fragment();
      if (fragment.offset() + fragment.data().size() == fragment.total_bytes()) --reply_count_;
      ++link_.fragment_count_;
      if (link_.is_cut) return;
      wire::FragmentAck ack;
      ack.set_sequence(fragment.sequence());
      ack.set_loop_delay_us(link_.options.mean_jitter / 1us);
      const Duration delay = link_.transmit(kForward, static_cast<double>(fragment.data().size())) +
                             link_.options.round_trip_time / 2 +
                             link_.draw_exponential(link_.options.mean_jitter);
      link_.runtime_.schedule(delay, [this, ack] { send_ack(ack); });
    }

    void send_ack(wire::FragmentAck ack) {
      ack.set_receive_time((link_.runtime_.now() + link_.target_clock_offset).count());
      link_.runtime_.schedule(link_.transmit(kReverse, 0) + link_.options.round_trip_time / 2, [this, ack] {
        sender_.handle_ack(kTarget, ack);
        add_replies();
      });
    }

    void tick() {
      sender_.tick();
      sender_.set_site_window(link_.get_site_window());
      if (!sender_.is_limiting()) reply_count_ = 0;
      add_replies();
      link_.runtime_.schedule(50ms, [this] { tick(); });
    }
    [[nodiscard]] uint64_t get_sent_bytes() const { return sender_.get_sent_bytes(); }
    LinkSender& get_link_sender() { return sender_; }

    int priority = 2;
    bool is_enabled = true;

   private:
    void add_replies() {
      if (!is_enabled) return;
      for (int count = kReplyCount - std::exchange(reply_count_, kReplyCount); count > 0; --count) {
        wire::FetchReply reply;
        reply.add_entries(std::string(256 << 10, 'x'));
        sender_.send_reply(kTarget, reply, priority);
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
    for (const int direction : {kForward, kReverse}) {
      send_live_traffic(direction, 2000, 2000);
      send_live_traffic(direction, 10'000, 600'000);
    }
  }

  Measurement run_for(Duration duration) {
    Measurement result;
    const double mbit_per_byte = 8e-6 / Seconds(duration).count();
    std::vector<uint64_t> start_bytes;
    start_bytes.reserve(senders.size());
    for (const Sender& sender : senders) start_bytes.push_back(sender.get_sent_bytes());
    live_bytes_ = 0;
    fragment_count_ = 0;
    live_delays_.clear();
    round_trip_delays_.clear();
    runtime_.run_for(duration);
    result.fragments_per_second = fragment_count_ / Seconds(duration).count();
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
    std::ranges::sort(round_trip_delays_);
    result.p99_round_trip_delay = round_trip_delays_[round_trip_delays_.size() * 99 / 100];
    return result;
  }

  LinkOptions options;
  bool is_cut = false;
  Duration target_clock_offset = 1000h;
  std::deque<Sender> senders;

 private:
  // Returns the time until the bytes have left the bottleneck.
  Duration transmit(int direction, double bytes) {
    Time& idle_time = idle_times_[direction];
    idle_time = std::max(idle_time, runtime_.now()) +
                std::chrono::ceil<Duration>(Seconds(bytes * 8e-6 / options.mbit));
    return idle_time - runtime_.now();
  }

  size_t get_site_window() {
    size_t bytes = 0;
    for (Sender& sender : senders) bytes += sender.get_link_sender().get_active_window();
    return bytes;
  }

  void announce_burst(int direction, double bytes) {
    const auto window_sum = static_cast<double>(get_site_window());
    if (window_sum == 0 || bytes < window_sum / 2) return;
    const Duration delay =
        direction == kForward ? 300us : transmit(kReverse, 0) + options.round_trip_time / 2;
    runtime_.schedule(delay, [=, this] {
      for (Sender& sender : senders)
        sender.get_link_sender().handle_burst(bytes / window_sum, direction == kForward);
    });
  }

  void measure_delays() {
    const Duration delay = transmit(kForward, 0);
    live_delays_.push_back(delay);
    runtime_.schedule(delay + options.round_trip_time / 2,
                      [=, this] { round_trip_delays_.push_back(delay + transmit(kReverse, 0)); });
  }

  static double draw_uniform(std::mt19937_64& generator) {
    return static_cast<double>((generator() >> 11) + 1) * 0x1p-53;
  }
  Duration draw_exponential(Duration mean) {
    return std::chrono::ceil<Duration>(-std::log(draw_uniform(jitter_generator_)) * mean);
  }

  void send_live_traffic(int direction, double min_bytes, double max_bytes) {
    const double mbit = direction == kForward ? options.live_mbit : options.reverse_live_mbit;
    if (mbit == 0) return;
    if (direction == kForward) measure_delays();
    const double bytes = min_bytes * std::pow(max_bytes / min_bytes, draw_uniform(live_generator_));
    if (options.announces_bursts) announce_burst(direction, bytes);
    transmit(direction, bytes);
    if (direction == kForward) live_bytes_ += bytes;
    const double mean_bytes =
        max_bytes > min_bytes ? (max_bytes - min_bytes) / std::log(max_bytes / min_bytes) : min_bytes;
    const Seconds gap(-std::log(draw_uniform(live_generator_)) * mean_bytes * 8e-6 /
                      (mbit * (max_bytes > min_bytes ? options.photo_fraction : 1 - options.photo_fraction)));
    runtime_.schedule(std::chrono::ceil<Duration>(gap),
                      [=, this] { send_live_traffic(direction, min_bytes, max_bytes); });
  }

  ManualRuntime runtime_;
  // Separate, so that the live traffic is the same with and without senders.
  std::mt19937_64 live_generator_{runtime_.generate_random()};
  std::mt19937_64 jitter_generator_{runtime_.generate_random()};
  std::array<Time, 2> idle_times_{};
  double live_bytes_ = 0;
  int fragment_count_ = 0;
  std::vector<Duration> live_delays_;
  std::vector<Duration> round_trip_delays_;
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

TEST(LinkSenderTest, BurstNoticesKeepLinkFullAndBoundAddedDelay) {
  for (LinkOptions options : std::initializer_list<LinkOptions>{
           {.photo_fraction = 0.32, .live_mbit = 72},
           {.photo_fraction = 0.28, .live_mbit = 46, .reverse_live_mbit = 42},
           {.mbit = 100, .photo_fraction = 0.28, .live_mbit = 46, .reverse_live_mbit = 42}}) {
    SCOPED_TRACE(testing::Message() << options.mbit << " Mb/s, live " << options.live_mbit << " Mb/s");
    options.announces_bursts = true;
    const auto result = measure_steady_state(options);
    options.sender_count = 0;
    const auto baseline = measure_steady_state(options);
    EXPECT_GE(result.spare_capacity_fraction, 0.93);
    EXPECT_LE((result.p99_round_trip_delay - baseline.p99_round_trip_delay) / 1us, 600'000 / options.mbit);
  }
}

TEST(LinkSenderTest, FragmentRateDoesNotGrowWithSenderCount) {
  const double single_rate = measure_steady_state({.sender_count = 1}).fragments_per_second;
  EXPECT_LE(measure_steady_state({.sender_count = 4}).fragments_per_second, 1.25 * single_rate);
}

TEST(LinkSenderTest, FalseBurstNoticeCostsAboutOneRoundTrip) {
  SimulatedLink link({.sender_count = 1});
  link.run_for(2s);
  link.senders[0].get_link_sender().handle_burst(1e6, true);
  EXPECT_GE(link.run_for(100ms).spare_capacity_fraction, 0.85);
}

TEST(LinkSenderTest, IgnoresStepsOfTargetClock) {
  SimulatedLink link({.live_mbit = 1});
  link.run_for(2s);
  for (const Duration offset : {0h, 5000h}) {
    link.target_clock_offset = offset;
    const auto result = link.run_for(2s);
    EXPECT_GE(result.spare_capacity_fraction, 0.9);
    EXPECT_LE(result.median_delay / 1us, 3000);
  }
}

TEST(LinkSenderTest, StandingQueueDoesNotGrowDuringLongRebuild) {
  SimulatedLink link({.mbit = 50, .sender_count = 4, .photo_fraction = 1e-9, .live_mbit = 0.5});
  const Duration first_delay = link.run_for(1min).median_delay;
  link.run_for(30min);
  EXPECT_LE((link.run_for(1min).median_delay - first_delay) / 1us, 300);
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
  link.senders[0].priority = 0;
  link.run_for(10s);
  const auto result = link.run_for(20s);
  EXPECT_GT(result.sender_mbit[0], 2 * std::max(result.sender_mbit[1], result.sender_mbit[2]));
}

TEST(LinkSenderTest, SendsLowestVolumeFirstAndOthersOnceASecond) {
  ManualRuntime runtime;
  CallbackTransport transport;
  LinkSender sender({.resync_pacing = ResyncPacing::kFixedRate, .resync_bytes_per_second = 1 << 20}, runtime,
                    transport);
  std::map<VolumeId, int> fragment_counts;
  transport.deliver = [&](PeerId, const wire::PeerMessage& message) {
    ++fragment_counts[message.fetch_reply().volume()];
  };
  for (const VolumeId volume : {1, 3, 2}) {
    wire::FetchReply reply;
    reply.set_volume(volume);
    reply.add_entries(std::string(4 << 20, 'x'));
    sender.send_reply(kTarget, reply, 0);
  }
  runtime.run_for(1500ms);
  EXPECT_GT(fragment_counts[1], 20);
  EXPECT_EQ(fragment_counts[2], 1);
  EXPECT_EQ(fragment_counts[3], 1);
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
