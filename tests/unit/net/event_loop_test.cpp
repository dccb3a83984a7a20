#include "unit/net/loop_test_support.h"

namespace gridse::net {
namespace {

using TimerTest = LoopTest;

TEST_F(TimerTest, CancelsCallbackThatHasAlreadyExpired) {
  Timer first(loop_);
  Timer second(loop_);
  std::string calls;
  first.start({}, [&] { second.start({}, [&] { calls += "new"; }); });
  second.start({}, [&] { calls += "old"; });
  run_until([&] { return !calls.empty(); });
  EXPECT_EQ(calls, "new");
}

}  // namespace
}  // namespace gridse::net
