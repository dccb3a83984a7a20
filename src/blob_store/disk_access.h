#pragma once

// Calls a BlobDisk from a role, whose main thread must not block.

#include <exception>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "cluster/environment.h"

namespace gridse::protocol {

template <typename Value>
struct DiskResult {
  Value value{};
  std::optional<std::string> error;  // The message of the task's exception.
};

// Runs `task` as a disk task, then passes a DiskResult with its return value or its exception to `completion`.
template <typename Task, typename Completion>
void access_disk(Environment& environment, Task task, Completion completion) {
  const auto result = std::make_shared<DiskResult<std::invoke_result_t<Task>>>();
  environment.run_disk_task(
      [result, task = std::move(task)]() mutable {
        try {
          result->value = task();
        } catch (const std::exception& error) {
          result->error = error.what();
        }
      },
      [result, completion = std::move(completion)] { completion(std::move(*result)); });
}

}  // namespace gridse::protocol
