#include "net/udp_socket.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "common/input_error.h"

namespace gridse::net {

namespace asio = boost::asio;
using asio::ip::udp;
using boost::system::error_code;

struct UdpSocket::State : std::enable_shared_from_this<State> {
  udp::socket socket;
  DatagramHandler on_datagram;
  udp::endpoint sender;
  std::array<char, std::size_t{64} << 10> buffer{};

  State(EventLoop& loop, DatagramHandler handler) : socket(loop.get_context()), on_datagram(std::move(handler)) {}

  void receive_next() {
    socket.async_receive_from(asio::buffer(buffer), sender,
                              [this, owner = shared_from_this()](error_code error, std::size_t size) {
                                // An error reports that an earlier datagram was not delivered.
                                if (!error && socket.is_open())
                                  on_datagram({buffer.data(), size}, {sender.address().to_string(), sender.port()});
                                if (socket.is_open()) receive_next();
                              });
  }
};

UdpSocket::UdpSocket(EventLoop& loop, Mode mode, const Address& address, DatagramHandler on_datagram)
    : state_(std::make_shared<State>(loop, std::move(on_datagram))) {
  try {
    const udp::endpoint endpoint(asio::ip::make_address(address.host), address.port);
    state_->socket.open(endpoint.protocol());
    state_->socket.non_blocking(true);
    mode == Mode::kListen ? state_->socket.bind(endpoint) : state_->socket.connect(endpoint);
  } catch (const boost::system::system_error& error) {
    throw InputError("cannot use the UDP address {}: {}", format_address(address), error.code().message());
  }
  state_->receive_next();
}

UdpSocket::~UdpSocket() { state_->socket = udp::socket(state_->socket.get_executor()); }

void UdpSocket::send_datagram(std::string_view datagram, const Address& receiver) {
  error_code ignored_error;
  state_->socket.send_to(asio::buffer(datagram), {asio::ip::make_address(receiver.host), receiver.port}, 0,
                         ignored_error);
}

}  // namespace gridse::net
