#pragma once

#include "net/address.h"
#include "net/event_loop.h"

namespace gridse::net {

// Every host is an IP address, so that no call waits for DNS.
class UdpSocket {
 public:
  // It may destroy the socket.
  using DatagramHandler = std::function<void(std::string_view datagram, const Address& sender)>;

  enum class Mode : std::uint8_t {
    kListen,   // binds to the address, and receives from any sender
    kConnect,  // binds to a free port, and receives only from the address
  };

  // Throws InputError if the address is unavailable.
  UdpSocket(EventLoop& loop, Mode mode, const Address& address, DatagramHandler on_datagram);
  ~UdpSocket();
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;

  // Never blocks. The datagram may be lost.
  void send_datagram(std::string_view datagram, const Address& receiver);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace gridse::net
