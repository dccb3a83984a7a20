#pragma once

#include "cluster/environment.h"
#include "cluster/future.h"
#include "cluster/read_error.h"

namespace gridse::protocol {

// Fails with UnavailableError if etcd does not answer.
inline Future<TransactionResult> run_transaction(Environment& environment, Transaction transaction) {
  const Future<std::optional<TransactionResult>> answer;
  environment.run_transaction(std::move(transaction), [answer](auto result) { answer.set_result(std::move(result)); });
  return answer.then([](const std::optional<TransactionResult>& result) {
    if (!result) {
      throw UnavailableError("the gateway cannot reach a quorum of etcd");
    }
    return *result;
  });
}

}  // namespace gridse::protocol
