#include "logging.h"

#include <google/protobuf/stubs/logging.h>
#include <spdlog/cfg/helpers.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <syslog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "log_sink.h"
#include "net/tls_context.h"

namespace clustermap::server {
namespace {

class JsonMessageFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm&, spdlog::memory_buf_t& output) override {
    const nlohmann::json text = std::string(message.payload.begin(), message.payload.end());
    output.append(text.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<JsonMessageFlag>(); }
};

// The prefix of sd-daemon(3), from which the journal takes a line's priority.
class SyslogPriorityFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm&, spdlog::memory_buf_t& output) override {
    constexpr std::array kPriorities{LOG_DEBUG, LOG_DEBUG, LOG_INFO, LOG_WARNING, LOG_ERR, LOG_CRIT};
    fmt::format_to(std::back_inserter(output), "<{}>", kPriorities.at(message.level));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<SyslogPriorityFlag>(); }
};

// A child whose standard error is redirected inherits the variable too.
bool is_logging_to_journal() {
  const char* stream = std::getenv("JOURNAL_STREAM");
  struct stat status{};
  return stream != nullptr && fstat(STDERR_FILENO, &status) == 0 &&
         stream == fmt::format("{}:{}", status.st_dev, status.st_ino);
}

// libprotobuf's own handler blocks on standard error, and any peer can cause a message with invalid UTF-8.
void log_protobuf_message(google::protobuf::LogLevel level, const char* file, int line, const std::string& message) {
  spdlog::log(level == google::protobuf::LOGLEVEL_FATAL ? spdlog::level::critical : spdlog::level::debug,
              "protobuf_message source={}:{} text={}", file, line, message);
}

}  // namespace

void configure_logging(const std::string& role, MemberId member_id) {
  const std::string member_field = member_id == 0 ? "" : fmt::format(R"("member_id":{},)", member_id);
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFlag>('*').add_flag<SyslogPriorityFlag>('<').set_pattern(
      fmt::format(R"({}{{"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",{}"role":"{}","pid":%P,"message":%*}})",
                  is_logging_to_journal() ? "%<" : "", member_field, role));
  // A thread of the worker would be outside its seccomp filter.
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(role, create_log_sink(/*may_start_thread=*/role != "worker")));
  google::protobuf::SetLogHandler(log_protobuf_message);
  net::TlsContext::enable_logging();
  spdlog::set_formatter(std::move(formatter));
  if (const char* level = std::getenv("CLUSTERMAP_LOG_LEVEL")) spdlog::cfg::helpers::load_levels(level);
}

}  // namespace clustermap::server
