#include "net/event_loop.h"

#include <gmock/gmock.h>

#include <csignal>
#include <future>
#include <thread>

#include "common/batching_interval.h"
#include "common/cpu_affinity.h"

namespace twinstore {
namespace {

TEST(EventLoop, RunsAShortChainOfPostedTasksBeforeEndOfTurnTasks) {
  EventLoop loop;
  std::string order;
  loop.schedule(0s, [&] {
    loop.post_at_end_of_turn([&] { order += 'e'; });
    loop.post([&] {
      order += 'a';
      loop.post([&] { order += 'n'; });
    });
    loop.post([&] { order += 'b'; });
  });
  ASSERT_TRUE(loop.run_until([&] { return order.size() == 4; }, 60s));
  EXPECT_EQ(order, "abne");
}

TEST(EventLoop, EndlessChainOfPostedTasksDoesNotHoldBackEndOfTurnTasks) {
  EventLoop loop;
  int posted_count = 0;
  std::optional<int> count_at_end_of_turn;
  const Task repost = [&] {
    ++posted_count;
    loop.post(repost);
  };
  loop.schedule(0s, [&] {
    loop.post_at_end_of_turn([&] { count_at_end_of_turn = posted_count; });
    loop.post(repost);
  });
  ASSERT_TRUE(loop.run_until([&] { return count_at_end_of_turn.has_value(); }, 60s));
  EXPECT_LT(*count_at_end_of_turn, 10);
}

TEST(EventLoop, HungBlockingWorkDelaysNeitherWorkersNorDestruction) {
  std::promise<void> release;
  EventLoop loop;
  int done_count = 0;
  loop.run_blocking_work([] {}, [&] { ++done_count; });
  loop.run_blocking_work([released = release.get_future().share()] { released.wait(); }, [] { FAIL(); });
  loop.run_in_worker(WorkClass::kCounter, [] {}, [&] { ++done_count; });
  EXPECT_TRUE(loop.run_until([&] { return done_count == 2; }, 60s));
}

TEST(EventLoop, RunsBackgroundTasksAfterCountersAndByClass) {
  EventLoop loop;
  std::string order;
  loop.schedule(0s, [&] {
    loop.post_background(WorkClass::kScrub, [&] { order += 's'; });
    loop.post_background(WorkClass::kBatch, [&] { order += 'b'; });
    loop.post([&] { order += 'p'; });
    loop.post_input([&] { order += 'i'; });
  });
  ASSERT_TRUE(loop.run_until([&] { return order.size() == 4; }, 60s));
  EXPECT_EQ(order, "ipbs");
}

TEST(EventLoop, TimersOvertakeALongTurn) {
  constexpr int kTaskCount = 100;
  EventLoop loop;
  int finished_count = 0;
  std::optional<int> count_at_timer;
  loop.schedule(0s, [&] {
    loop.post([&] { loop.schedule(0s, [&] { count_at_timer = finished_count; }); });
    for (int index = 0; index < kTaskCount; ++index) {
      loop.post([&] {
        std::this_thread::sleep_for(1ms);
        ++finished_count;
      });
    }
  });
  ASSERT_TRUE(loop.run_until([&] { return finished_count == kTaskCount; }, 60s));
  EXPECT_LE(count_at_timer.value_or(kTaskCount), 10);
}

TEST(EventLoop, BackgroundTasksKeepAShareOfABusyLoop) {
  EventLoop loop;
  // The time that each kind of task has taken.
  Duration foreground_time{};
  Duration background_time{};
  const auto add_sleep = [&](Duration& total) {
    const Time start = loop.now();
    std::this_thread::sleep_for(500us);
    total += loop.now() - start;
  };
  const Task foreground = [&] {
    add_sleep(foreground_time);
    loop.post(foreground);
  };
  const Task background = [&] {
    add_sleep(background_time);
    loop.post_background(WorkClass::kReport, background);
  };
  loop.post(foreground);
  loop.schedule(0s, background);
  ASSERT_TRUE(loop.run_until([&] { return foreground_time > 2s; }, 60s));
  EXPECT_GT(background_time, foreground_time / 16);
  EXPECT_LT(background_time, foreground_time / 2);
}

TEST(EventLoop, TimersNeverFireEarlyEvenWhileATaskRepostsItself) {
  EventLoop loop;
  const Task repost = [&] { loop.post(repost); };
  loop.post(repost);
  int fired_count = 0;
  for (const Duration delay : {30ms, 1ms, 15ms}) {
    loop.schedule(delay, [&, deadline = loop.now() + delay] {
      EXPECT_GE(loop.now(), deadline);
      if (++fired_count == 3) loop.stop();
    });
  }
  loop.run();
  EXPECT_EQ(fired_count, 3);
}

TEST(EventLoop, ForeignPostsKeepTheirOrderAcrossStops) {
  constexpr int kTaskCount = 50000;
  EventLoop loop;
  std::array<int, 4> counts{};
  std::vector<std::jthread> threads;
  threads.reserve(counts.size());
  for (int& count : counts) {
    threads.emplace_back([&] {
      for (int index = 0; index < kTaskCount; ++index) loop.post([&, index] { EXPECT_EQ(count++, index); });
    });
  }
  loop.post([&] { loop.stop(); });
  loop.run();
  threads.clear();
  loop.post([&] { loop.stop(); });
  loop.run();
  EXPECT_THAT(counts, testing::Each(kTaskCount));
}

TEST(EventLoop, HandlesRepeatedSignals) {
  EventLoop loop;
  int signal_count = 0;
  loop.handle_signal(SIGUSR1, [&] { ++signal_count; });
  for (const int expected : {1, 2}) {
    std::raise(SIGUSR1);
    EXPECT_TRUE(loop.run_until([&] { return signal_count == expected; }, 60s));
  }
}

TEST(EventLoop, LoadReflectsLongTasks) {
  EventLoop loop;
  const Task spin = [&] {
    const Time end = loop.now() + 50ms;
    while (loop.now() < end) continue;
    loop.post(spin);
  };
  EXPECT_EQ(loop.get_load().queueing_delay, 0s);
  loop.post(spin);
  EXPECT_TRUE(loop.run_until(
      [&] { return loop.get_load().queueing_delay > 30ms && loop.get_load().busy_fraction > 0.05; }, 60s));
}

TEST(EventLoop, BatchesFullyWhileOtherThreadsTakeMostOfItsCpu) {
  // These threads all inherit one CPU.
  std::thread([] {
    ASSERT_TRUE(set_cpu_affinity({get_cpu_affinity().back()}));
    std::vector<std::jthread> competitors(7);
    for (std::jthread& competitor : competitors) {
      competitor = std::jthread([](const std::stop_token& token) {
        while (!token.stop_requested()) continue;
      });
    }
    EventLoop loop;
    const Task spin = [&] { loop.post(spin); };
    loop.post(spin);
    EXPECT_TRUE(loop.run_until(
        [&] { return get_batching_interval(loop) == 4ms && loop.get_load().busy_fraction < 0.5; }, 60s));
  }).join();
}

}  // namespace
}  // namespace twinstore
