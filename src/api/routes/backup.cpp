#include "api/routes/routes.h"
#include "cluster/timeouts.h"
#include "records/checkpoint.h"

namespace gridse::api {
namespace {

using protocol::BlobReference;
using protocol::Checkpoint;

constexpr protocol::Duration kBlobTimeout{20'000};
// With the first read and the probe, below the client's timeout of 30 s.
constexpr protocol::Duration kSecondReadTimeout{5'000};
constexpr std::size_t kMaxUploadBytes = std::size_t{1} << 30;
constexpr std::size_t kMaxReferenceListBytes = std::size_t{64} << 10;
constexpr int kConcurrencyLimit = 4;

HttpError make_existing_log_error() {
  return {409, "the cluster already has a log; a restore needs a new cluster that was created with --await-restore"};
}

net::HttpResponse make_binary_response(std::string body) {
  return {200, make_headers("application/octet-stream"), net::share_bytes(std::move(body))};
}

template <typename Message>
Message parse_body(const Request& request) {
  Message message;
  if (!message.ParseFromString(*request.message.body)) {
    throw InputError("the body is an invalid or too deeply nested {}", message.GetTypeName());
  }
  return message;
}

void check_reference(const BlobReference& reference) {
  if (reference.snapshot_id() < 0 || reference.stores().empty()) {
    throw InputError("a blob has snapshot_id {} and {} stores", reference.snapshot_id(), reference.stores_size());
  }
}

// Prevents a cluster that was created anew from replacing the backup of its predecessor.
Future<std::monostate> check_base_record(Services& services, const Request& request) {
  const std::optional<protocol::SnapshotId> snapshot_id = request.find_integer("base_snapshot_id");
  if (!snapshot_id) {
    return Future(std::monostate());
  }
  return services.reader.log.read_commits(*snapshot_id, 1)
      .then([id = *snapshot_id, digest = request.find_text("base_digest")](const auto& records) {
        if (records.empty() || encode_hex(compute_digest(records.front().SerializeAsString())) != digest) {
          throw HttpError(409, fmt::format("the backup's record of snapshot {} is not in this cluster's log", id));
        }
        return std::monostate();
      });
}

Future<net::HttpResponse> get_checkpoint(Services& services, const Request& request) {
  return check_base_record(services, request)
      .then([&services](std::monostate) { return protocol::read_checkpoint(services.reader.environment); })
      .then([](const Checkpoint& checkpoint) { return make_binary_response(protocol::encode_record(checkpoint)); });
}

net::HttpResponse make_blob_response(const std::vector<BlobReference>& references, protocol::BlobContents contents) {
  protocol::GetReply reply;
  for (std::size_t index = 0; index < contents.size(); ++index) {
    if (std::optional<std::string>& content = contents[index]) {
      protocol::Blob& blob = *reply.add_blobs();
      *blob.mutable_reference() = references[index];
      blob.set_content(std::move(*content));
    }
  }
  return make_binary_response(reply.SerializeAsString());
}

// Without a reachable store, a blob that was not returned is not known to be missing.
Future<std::monostate> check_store_reachable(Services& services) {
  const Future<bool> has_answer;
  services.backup_blobs.get_store_statuses(
      services.cluster.get_node_names(protocol::NodeRole::kStore), protocol::kProbeTimeout,
      [has_answer](const auto& statuses) { has_answer.set_result(!statuses.empty()); });
  return has_answer.then([](bool is_reachable) {
    if (!is_reachable) {
      throw protocol::UnavailableError("no store answers");
    }
    return std::monostate();
  });
}

// Reads those of `references` that `contents` lacks. Returns whether it has all of them then.
Future<bool> read_absent_blobs(Services& services, const std::vector<BlobReference>& references,
                               const std::shared_ptr<protocol::BlobContents>& contents, protocol::Duration timeout) {
  std::vector<BlobReference> absent_references;
  for (std::size_t index = 0; index < references.size(); ++index) {
    if (!(*contents)[index]) {
      absent_references.push_back(references[index]);
    }
  }
  const Future<bool> is_complete;
  const auto add_contents = [contents, is_complete](protocol::BlobContents new_contents) {
    for (auto next = new_contents.begin(); std::optional<std::string> & content : *contents) {
      if (!content) {
        content = std::move(*next++);
      }
    }
    is_complete.set_result(std::ranges::count(*contents, std::optional<std::string>()) == 0);
  };
  services.backup_blobs.get_blobs(absent_references, timeout, add_contents, protocol::ReadPurpose::kCopy);
  return is_complete;
}

// A blob counts as missing only after a read that began while a store answered.
Future<net::HttpResponse> read_blobs(Services& services, const Request& request) {
  const auto message = parse_body<protocol::GetRequest>(request);
  const std::vector<BlobReference> references(message.references().begin(), message.references().end());
  const auto contents = std::make_shared<protocol::BlobContents>(references.size());
  const auto read_again = [&services, references, contents](std::monostate) {
    return read_absent_blobs(services, references, contents, kSecondReadTimeout);
  };
  return read_absent_blobs(services, references, contents, kBlobTimeout)
      .then([&services, read_again](bool is_complete) {
        return is_complete ? Future(true) : check_store_reachable(services).then(read_again);
      })
      .then([&tasks = services.reader.bulk_tasks, references, contents](bool /*is_complete*/) {
        return tasks.run_task([references, contents] { return make_blob_response(references, std::move(*contents)); });
      });
}

Future<net::HttpResponse> restore_blobs(Services& services, const Request& request) {
  auto message = parse_body<protocol::PutRequest>(request);

  std::vector<protocol::Blob> blobs;
  for (protocol::Blob& blob : *message.mutable_blobs()) {
    check_reference(blob.reference());
    blobs.push_back(std::move(blob));
  }
  return protocol::check_restorable(services.reader.environment, request.find_text("checkpoint_digest"))
      .then([&services, blobs = std::move(blobs)](bool is_restorable) mutable {
        if (!is_restorable) {
          throw make_existing_log_error();
        }
        Future<bool> result;
        services.backup_blobs.put_blobs(std::move(blobs), kBlobTimeout,
                                        [result](bool is_durable) { result.set_result(is_durable); });
        return result;
      })
      .then([](bool is_durable) {
        if (!is_durable) {
          throw protocol::UnavailableError("no majority of the stores has acknowledged the blobs");
        }
        return make_json_response(Json::object());
      });
}

Future<net::HttpResponse> restore_checkpoint(Services& services, const Request& request) {
  const auto checkpoint = parse_body<Checkpoint>(request);
  const std::int64_t period_ms = get_topology_head(checkpoint).record.period_ms();
  if (period_ms != services.cluster.period.count()) {
    throw InputError("the backup has a period of {} ms, but the cluster was created with --period-ms {}", period_ms,
                     services.cluster.period.count());
  }
  const protocol::SnapshotId snapshot_id = get_commit_head(checkpoint).record.snapshot_id();
  return protocol::restore_checkpoint(services.reader.environment, checkpoint).then([snapshot_id](bool is_restored) {
    if (!is_restored) {
      throw make_existing_log_error();
    }
    return make_json_response({{"decided_snapshot_id", snapshot_id}});
  });
}

}  // namespace

void add_backup_routes(Router& router, Services& services) {
  const auto bind = [&](auto handler) {
    return limit_concurrency(kConcurrencyLimit, bind_services(handler, services));
  };
  constexpr AccessRole kRole = AccessRole::kAdmin;
  router.add_route({"GET", "/v1/backup/checkpoint", kRole, {"base_snapshot_id", "base_digest"}, bind(get_checkpoint)});
  router.add_route({"POST", "/v1/backup/blobs", kRole, {}, bind(read_blobs), kMaxReferenceListBytes});
  router.add_route({"POST", "/v1/restore/blobs", kRole, {"checkpoint_digest"}, bind(restore_blobs), kMaxUploadBytes});
  router.add_route({"POST", "/v1/restore/checkpoint", kRole, {}, bind(restore_checkpoint), kMaxUploadBytes});
}

}  // namespace gridse::api
