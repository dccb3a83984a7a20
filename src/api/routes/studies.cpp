#include "alarms/settings.h"
#include "api/report/study_tables.h"
#include "api/routes/routes.h"
#include "api/study_loader.h"
#include "grid/network_json.h"
#include "study/fitted_network.h"

namespace gridse::api {
namespace {

constexpr std::size_t kMaxStudyBodyBytes = std::size_t{1} << 20;
constexpr int kConcurrentStudyLimit = 16;

struct StudyRunner {
  explicit StudyRunner(protocol::Reader& reader)
      : loader(reader), queue(reader.environment, /*running_read_limit=*/1, protocol::kReadWaitTimeout) {}

  StudyLoader loader;
  protocol::ReadQueue queue;
};

using StudyEncoder = std::function<std::string(const protocol::Publication&, const StudySources&)>;

// `encode_body` runs on a background thread, so that it delays no estimate.
Future<net::SharedBytes> run_study_task(Services& services, const std::shared_ptr<StudyRunner>& runner,
                                        const Request& request, const StudyEncoder& encode_body) {
  const auto start_task = [&services, runner, request, encode_body] {
    return read_publication(services, request).then([&services, runner, encode_body](const auto& publication) {
      return runner->loader.load_sources(publication).then([=, &services](const StudySources& sources) {
        return services.reader.bulk_tasks.run_task([=] { return net::share_bytes(encode_body(publication, sources)); });
      });
    });
  };
  return protocol::catch_error<study::StudyError>(
      runner->queue.run_read(start_task, request.client_name),
      [](const study::StudyError& error) -> Future<net::SharedBytes> { throw HttpError(422, error.what()); });
}

Future<net::HttpResponse> post_study(Services& services, const std::shared_ptr<StudyRunner>& runner,
                                     const Request& request) {
  const ReportFormat format = negotiate_format(request.message.headers);
  const auto encode_study = [format, table_name = request.find_text("table")](
                                const std::string& update_json, const alarms::Settings& settings,
                                const protocol::Publication& publication, const StudySources& sources) {
    const grid::ElementIndex& index = *sources.model->index;
    const study::Update update = study::parse_update(update_json, sources.model->network, index);
    const study::BaseCase base = sources.build_base_case();
    Report report{{{"snapshot_id", publication.snapshot_id()}, {"topology_version", publication.topology_version()}}};
    add_study(sources.estimate, base, index, study::run_study(base, index, update), settings, report);
    if (table_name) report.tables = {report.get_table(*table_name)};
    return format.encode_report(report);
  };
  const auto start_study = [&services, runner, request, encode_study](const std::string& update_json) {
    return services.alarm_store.read_state(alarms::kSettingsKey, alarms::Consistency::kLinearizable)
        .then([=, &services](const alarms::StoredState& stored) {
          const alarms::Settings settings = alarms::complete_settings(stored.state.settings());
          return run_study_task(services, runner, request, std::bind_front(encode_study, update_json, settings));
        });
  };
  // Parsing precedes the reads, so that a malformed body is rejected whichever estimate the request names.
  const auto parse_body = [body = request.message.body] { return study::extract_update_json(*body); };
  return respond_with_body(services.reader.bulk_tasks.run_task(parse_body).then(start_study), format.media_type);
}

Future<net::HttpResponse> get_fitted_network(Services& services, const std::shared_ptr<StudyRunner>& runner,
                                             const Request& request) {
  const auto encode_network = [](const protocol::Publication& /*publication*/, const StudySources& sources) {
    return grid::format_network(study::fit_network(sources.build_base_case(), *sources.model->index));
  };
  return respond_with_body(run_study_task(services, runner, request, encode_network));
}

}  // namespace

void add_study_routes(Router& router, Services& services) {
  const auto runner = std::make_shared<StudyRunner>(services.reader);
  const auto bind_runner = [&](auto handler) {
    return limit_concurrency(kConcurrentStudyLimit, std::bind_front(handler, std::ref(services), runner),
                             /*has_reserve=*/true);
  };
  router.add_route({"POST",
                    "/v1/estimates/{snapshot_id}/studies",
                    AccessRole::kViewer,
                    {"table"},
                    bind_runner(post_study),
                    kMaxStudyBodyBytes});
  router.add_route(
      {"GET", "/v1/estimates/{snapshot_id}/network", AccessRole::kViewer, {}, bind_runner(get_fitted_network)});
}

}  // namespace gridse::api
