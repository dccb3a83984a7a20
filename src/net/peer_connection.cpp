#include "net/peer_connection.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <boost/endian/conversion.hpp>

#include "common/digest.h"
#include "net/handshake.pb.h"
#include "net/random_bytes.h"

namespace gridse::net {
namespace {

constexpr std::size_t kPrefixBytes = 4;
constexpr std::size_t kNonceBytes = 32;
constexpr std::size_t kMaxHandshakeMessageBytes = 1024;
// Long enough for a one-core peer that accepts TLS connections from 1,000 nodes at once.
constexpr auto kHandshakeTimeout = std::chrono::seconds(20);

}  // namespace

PeerConnection::PeerConnection(EventLoop& loop, const TransportOptions& options, Observer& observer,
                               const std::optional<std::string>& peer_name)
    : Connection(loop),
      options_(options),
      observer_(observer),
      is_outbound_(peer_name.has_value()),
      peer_name_(peer_name.value_or("")) {
  set_timeout(kHandshakeTimeout, "handshake timeout");
  set_acknowledgement_timeout(options.acknowledgement_timeout);
}

void PeerConnection::write_message(const SharedBytes& payload) {
  std::string prefix(kPrefixBytes, '\0');
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(prefix.data()), payload->size());
  write({share_bytes(std::move(prefix)), payload});
}

void PeerConnection::handle_open() {
  Hello hello;
  hello.set_protocol_version(options_.protocol_version);
  hello.set_cluster_id(options_.cluster_id);
  hello.set_node_name(options_.node_name);
  hello.set_nonce(generate_random_bytes(kNonceBytes));
  sent_hello_ = hello.SerializeAsString();
  write_message(share_bytes(sent_hello_));
}

void PeerConnection::handle_data(std::string_view data) {
  while (!is_closed()) {
    const std::size_t missing_bytes = payload_size_.value_or(kPrefixBytes) - input_.size();
    input_ += data.substr(0, missing_bytes);
    if (data.size() < missing_bytes) {
      return;
    }
    data.remove_prefix(missing_bytes);
    if (std::exchange(payload_size_, std::nullopt)) {
      handle_payload(std::exchange(input_, {}));
    } else {
      handle_length_prefix(std::exchange(input_, {}));
    }
  }
}

void PeerConnection::handle_length_prefix(const std::string& prefix) {
  const std::size_t size = boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(prefix.data()));
  const std::size_t limit = phase_ == Phase::kEstablished ? options_.max_message_bytes : kMaxHandshakeMessageBytes;
  if (size > limit) {
    abort(fmt::format("a message of {} bytes exceeds the limit of {}", size, limit));
    return;
  }
  payload_size_ = size;
  input_.reserve(size);
}

void PeerConnection::handle_payload(std::string payload) {
  switch (phase_) {
    case Phase::kAwaitingHello:
      handle_hello(std::move(payload));
      break;
    case Phase::kAwaitingProof:
      handle_proof(payload);
      break;
    case Phase::kEstablished:
      observer_.handle_message(*this, std::move(payload));
      break;
  }
}

void PeerConnection::handle_hello(std::string payload) {
  Hello hello;
  if (!hello.ParseFromString(payload)) {
    abort("the peer's Hello message is malformed");
  } else if (hello.protocol_version() != options_.protocol_version) {
    abort(fmt::format(
        "the peer {:?} has the incompatible protocol_version {}, expected {}; run the same gridse release on both",
        hello.node_name(), hello.protocol_version(), options_.protocol_version));
  } else if (hello.cluster_id() != options_.cluster_id) {
    abort(fmt::format("the peer has cluster_id {:?}, expected {:?}", hello.cluster_id(), options_.cluster_id));
  } else if (is_outbound_ ? hello.node_name() != peer_name_ : !options_.addresses.contains(hello.node_name())) {
    abort(fmt::format("the peer has the unexpected node_name {:?}", hello.node_name()));
  } else {
    phase_ = Phase::kAwaitingProof;
    claimed_name_ = hello.node_name();
    received_hello_ = std::move(payload);
    write_message(share_bytes(compute_proof(is_outbound_)));
  }
}

void PeerConnection::handle_proof(const std::string& proof) {
  const std::string expected = compute_proof(!is_outbound_);
  if (proof.size() != expected.size() || CRYPTO_memcmp(proof.data(), expected.data(), expected.size()) != 0) {
    abort("the peer has a different secret");
    return;
  }
  phase_ = Phase::kEstablished;
  peer_name_ = claimed_name_;
  cancel_timeout();
  observer_.handle_established(*this);
}

std::string PeerConnection::compute_proof(bool is_from_outbound_end) const {
  const std::string transcript = (is_from_outbound_end ? "outbound" : "inbound") +
                                 compute_digest(is_outbound_ ? sent_hello_ : received_hello_) +
                                 compute_digest(is_outbound_ ? received_hello_ : sent_hello_);
  std::string proof(SHA256_DIGEST_LENGTH, '\0');
  if (HMAC(EVP_sha256(), options_.secret.data(), static_cast<int>(options_.secret.size()),
           reinterpret_cast<const unsigned char*>(transcript.data()), transcript.size(),
           reinterpret_cast<unsigned char*>(proof.data()), nullptr) == nullptr) {
    throw std::runtime_error("HMAC failed");
  }
  return proof;
}

void PeerConnection::handle_write_progress() {
  if (phase_ == Phase::kEstablished) {
    observer_.handle_write_progress(*this);
  }
}

void PeerConnection::handle_close(const std::string& reason) { observer_.handle_close(*this, reason); }

}  // namespace gridse::net
