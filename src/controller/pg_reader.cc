#include "controller/pg_reader.h"

#include "controller/pg_description.h"

namespace clustermap::controller {
namespace {

constexpr std::chrono::milliseconds kSliceDuration{2};
constexpr uint32_t kPgsPerClockReading = 128;
constexpr size_t kMaxJobCount = 1024;

constexpr uint64_t make_position(uint64_t pool_id, uint32_t pg) { return pool_id << 32 | pg; }

bool is_selected(const pb::PgSelection& selection, const PgAnalyzer& analyzer, const PgAnalyzer::Pool& pool,
                 uint32_t pg) {
  const bool has_state = (selection.states().empty() && !selection.selects_below_min_size()) ||
                         (selection.selects_below_min_size() && pool.pgs[pg].is_below_min_size) ||
                         std::ranges::count(selection.states(), get_pg_state(pool, pg)) > 0;
  return has_state && (!selection.has_daemon_id() || is_daemon_involved(analyzer, pool, pg, selection.daemon_id()));
}

}  // namespace

void PgReader::add_query(const pb::ControllerQuery& query, AnswerHandler on_answer) {
  const auto has_same_id = [&](const auto& job) { return job->query.query_id() == query.query_id(); };
  if (jobs_.size() >= kMaxJobCount || std::ranges::any_of(jobs_, has_same_id)) return;
  const std::chrono::milliseconds max_wait(query.pg_selection().max_wait_ms());
  jobs_.push_back(std::make_shared<Job>(query, std::move(on_answer), net::Clock::now() + max_wait));
  jobs_.back()->next_position = query.pg_selection().first_position();
  start_slice();
}

void PgReader::set_analysis(const PgAnalysis& analysis, EpochNumber epoch, double full_ratio) {
  analysis_ = &analysis;
  analyzed_epoch_ = epoch;
  full_ratio_ = full_ratio;
  start_slice();
}

void PgReader::add_epoch(EpochNumber epoch, bool changes_placement) {
  epoch_ = epoch;
  if (changes_placement) placement_epoch_ = epoch;
  start_slice();
}

void PgReader::clear_queries() {
  jobs_.clear();
  analysis_ = nullptr;
}

void PgReader::start_slice() {
  if (is_slice_running_ || analysis_ == nullptr) return;
  const auto entry = std::ranges::find_if(jobs_, [this, now = net::Clock::now()](const auto& job) {
    return job->query.min_epoch() <= get_placement_epoch() || now >= job->wait_end_time;
  });
  if (entry == jobs_.end()) return;
  if ((*entry)->query.has_pg_selection() && !(*entry)->answer.has_pg_page())
    (*entry)->answer.mutable_pg_page()->set_placement_epoch(get_placement_epoch());
  is_slice_running_ = true;
  background_.run_task(
      [this, job = *entry, full_ratio = full_ratio_] {
        return job->query.has_pg_selection() ? list_pgs(*job) : estimate_next_pool(*job, full_ratio);
      },
      [this, job = *entry](bool is_complete) {
        is_slice_running_ = false;
        // The jobs take turns, so that a long scan delays no short one.
        if (std::erase(jobs_, job) > 0) is_complete ? finish_job(*job) : jobs_.push_back(job);
        start_slice();
      });
}

void PgReader::finish_job(Job& job) {
  if (!job.query.has_pg_selection()) job.answer = make_usage_answer(*analysis_);
  for (pb::PoolUsage& pool : *job.answer.mutable_pools()) {
    const auto entry = job.available_bytes.find(std::string_view(pool.name()));
    if (entry != job.available_bytes.end()) pool.set_available_bytes(entry->second);
  }
  job.answer.set_query_id(job.query.query_id());
  job.on_answer(std::move(job.answer));
}

bool PgReader::list_pgs(Job& job) {
  const pb::PgSelection& selection = job.query.pg_selection();
  pb::PgPage& page = *job.answer.mutable_pg_page();
  job.answer.set_expects_reports(analyzer_.expects_reports());
  page.set_exceeds_pg_limit(!analyzer_.try_update_pgs());
  if (page.exceeds_pg_limit()) return true;
  const net::Clock::time_point end_time = net::Clock::now() + kSliceDuration;
  const uint64_t first_position = job.next_position;
  const auto& pools = analyzer_.get_pools();
  for (auto entry = pools.lower_bound(static_cast<uint32_t>(first_position >> 32)); entry != pools.end(); ++entry) {
    const auto& [pool_id, pool] = *entry;
    const uint32_t first_pg = first_position > make_position(pool_id, 0) ? static_cast<uint32_t>(first_position) : 0;
    for (uint32_t pg = first_pg; pg < pool.pgs.size(); ++pg) {
      job.next_position = make_position(pool_id, pg);
      if (job.next_position > selection.last_position()) return true;
      if (pg % kPgsPerClockReading == 0 && job.next_position != first_position && net::Clock::now() >= end_time)
        return false;
      if (!is_selected(selection, analyzer_, pool, pg)) continue;
      if (static_cast<uint32_t>(page.pgs_size()) >= selection.limit()) {
        page.set_next_position(job.next_position);
        return true;
      }
      *page.add_pgs() = describe_pg(analyzer_, pool, pg);
    }
  }
  return true;
}

bool PgReader::estimate_next_pool(Job& job, double full_ratio) {
  const auto entry = analyzer_.get_pools().lower_bound(static_cast<uint32_t>(job.next_position >> 32));
  if (entry == analyzer_.get_pools().end() || !analyzer_.has_reports() || !analyzer_.try_update_pgs()) return true;
  const auto& [pool_id, pool] = *entry;
  if (const std::optional<uint64_t> byte_count = estimate_available_bytes(analyzer_, pool, full_ratio))
    job.available_bytes[pool.record->name()->str()] = *byte_count;
  job.next_position = make_position(uint64_t{pool_id} + 1, 0);
  return std::next(entry) == analyzer_.get_pools().end();
}

}  // namespace clustermap::controller
