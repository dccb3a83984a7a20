#include "api/gateway.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "api/token_status.h"
#include "cluster/schema/node_report.pb.h"

namespace gridse::api {
namespace {

constexpr protocol::Duration kTokenReloadInterval{1000};
constexpr int kMaxIoThreadCount = 6;

// Returns "SCHEME://HOST:PORT" as a browser writes it: in lower case, and without a default port.
std::string format_origin(const std::string& url) {
  const bool has_default_port = url.ends_with(url.starts_with("https:") ? ":443" : ":80");
  return boost::to_lower_copy(has_default_port ? url.substr(0, url.rfind(':')) : url);
}

class Gateway final : public protocol::Role {
 public:
  Gateway(net::EventLoop& loop, protocol::Environment& environment, std::unique_ptr<Service> service,
          const GatewayOptions& options)
      : environment_(environment),
        reload_tokens_(options.reload_tokens),
        fingerprint_key_(options.fingerprint_key),
        token_report_(list_token_fingerprints(options.tokens, fingerprint_key_)),
        service_(std::move(service)),
        server_(loop, complete_options(options.server), std::bind_front(&Service::handle_request, service_.get())) {
    token_report_.set_revocation_count(options.revocation_count);
  }

  void start() override {
    service_->start();
    schedule_token_reload();
  }
  void handle_message(const std::string& sender, const protocol::Envelope& message) override {
    service_->handle_message(sender, message);
  }
  void fill_report(protocol::NodeReport& report) const override {
    service_->fill_report(report);
    report.mutable_tokens()->MergeFrom(token_report_);
  }

 private:
  [[nodiscard]] net::HttpServerOptions complete_options(net::HttpServerOptions options) const {
    options.check_headers = std::bind_front(&Service::check_headers, service_.get());
    options.io_thread_count = std::min(environment_.get_core_count() / 2, kMaxIoThreadCount);
    options.run_task = [&environment = environment_](bool has_deadline, protocol::Callback task,
                                                     protocol::Callback completion) {
      using protocol::Environment;
      const auto run = has_deadline ? &Environment::run_compute_task : &Environment::run_background_task;
      (environment.*run)(std::move(task), std::move(completion));
    };
    return options;
  }

  void schedule_token_reload() {
    environment_.set_timer(kTokenReloadInterval, [this] {
      const auto reload = std::make_shared<TokenReload>();
      const auto apply_tokens = [this, reload] {
        if (reload->new_tokens) {
          service_->set_tokens(*reload->new_tokens);
          token_report_ = list_token_fingerprints(*reload->new_tokens, fingerprint_key_);
          token_report_.set_revocation_count(reload->revocation_count);
          spdlog::info("loaded {} access tokens", reload->new_tokens->size());
        }
        token_report_.set_has_reload_failed(reload->has_failed);
        schedule_token_reload();
      };
      environment_.run_disk_task([this, reload] { *reload = reload_tokens_(); }, apply_tokens);
    });
  }

  protocol::Environment& environment_;
  TokenReloader reload_tokens_;
  std::string fingerprint_key_;
  protocol::TokenReport token_report_;
  std::unique_ptr<Service> service_;
  net::HttpServer server_;
};

}  // namespace

std::unique_ptr<protocol::Role> make_gateway(net::EventLoop& loop, protocol::Environment& environment,
                                             const protocol::ClusterDescription& cluster, GatewayOptions options) {
  // A console continues on other gateways if the one that served it fails.
  for (const protocol::NodeDescription& gateway : cluster.get_nodes(protocol::NodeRole::kGateway)) {
    options.server.allowed_origins.insert(format_origin(gateway.url));
  }
  std::unique_ptr<Service> service = make_service(environment, cluster, options.tokens, options.cluster_id);
  if (options.telemetry_path) {
    service->add_telemetry({*options.telemetry_path, std::bind_front(&net::EventLoop::post, &loop)});
  }
  return std::make_unique<Gateway>(loop, environment, std::move(service), options);
}

}  // namespace gridse::api
