#pragma once

#include "later_restrictions.h"
#include "replica/restore.h"
#include "replica/server/recorded_tokens.h"

namespace clustermap::server {

// Reads the members' directories for a restore, and decides to which bootstrap each file belongs.
class SurvivingFiles {
 public:
  explicit SurvivingFiles(const replica::MemberRestore& restore) : restore_(restore), source_(restore.get_summary()) {}

  // Throws std::runtime_error unless `directory`, the value of a --member-dir, is that of a member of `cluster_id`.
  static void check_member_directory(const std::filesystem::path& directory, std::string_view cluster_id);
  // Throws std::runtime_error if a store or a file is unreadable.
  void add_directory(const std::filesystem::path& directory);
  // Throws std::runtime_error if a damaged store has lost commands that no other input has. `cache` is null, or the
  // newest cached map.
  void check_damaged_stores(const EpochState* cache) const;

  // Returns the first replaced entry in the log of each store that has one, by the store's path.
  std::map<std::filesystem::path, pb::PaxosPosition> find_replaced_entries(std::span<const EpochState> caches) const;

  // Every store that holds an epoch, and those among them that descend from the source's bootstrap.
  const std::vector<replica::StoreSummary>& get_stores() const { return stores_; }
  bool is_related(const replica::StoreSummary& store) const;
  // Whether the source has every command of `store`, and so has lifted each of its revocations that it lacks.
  bool precedes_source(const replica::StoreSummary& store) const;
  // The newest related store of each history, and the related token files.
  std::vector<SurvivingRecords> list_survivors() const;
  // Writes them to the survivor directory of `own_directory`, unless they are from there. Throws std::system_error.
  void copy_survivors(const std::filesystem::path& own_directory) const;
  // The maps of other bootstraps that took commands after the source's last.
  std::vector<RecordSet> list_later_unrelated_maps() const;
  const std::vector<replica::CounterObservation>& get_observations() const { return observations_; }
  // The members whose directories have no store, but a tokens.bin that shows their addition.
  const std::map<MemberId, net::Endpoint>& get_directory_members() const { return directory_members_; }
  const Writes& get_revocations() const { return revocations_; }
  const std::vector<std::string>& get_warnings() const { return warnings_; }

 private:
  struct DamagedStore {
    replica::StoreSummary store;
    uint64_t recorded_epoch;  // 0 if it is unknown.
    uint64_t member_epoch;    // The last that its member has reached, on any store.
  };

  // `recorded_epoch` is the last one that the member's current store has held, and `synced_epoch` is 0 or the last that
  // it has synced.
  void add_stores(const std::filesystem::path& data_directory, uint64_t recorded_epoch, uint64_t synced_epoch);
  void add_revocation(std::string_view key, std::string_view value, bool is_unrelated);
  void add_survivor_copies(const std::filesystem::path& survivor_directory);
  // Includes `store_copies_`. The greatest log position is first.
  std::vector<const replica::StoreSummary*> list_related_stores() const;
  // Whether `cache` and the member's tokens.bin together have what the store has lost.
  bool is_covered_by_cache(const DamagedStore& damaged, const EpochState& cache) const;
  // `is_superseded` means that the member has since recovered on another store.
  void record_damage(replica::StoreSummary& store, uint64_t recorded_epoch, uint64_t synced_epoch, bool is_superseded);
  // Returns false if the file is of another bootstrap. `stores` are those of `directory`.
  bool try_add_token_file(const std::filesystem::path& directory, const replica::RecordedTokens& tokens,
                          std::span<const replica::StoreSummary> stores);
  // Whether `records` have a token that the source would have too, if both were of one history.
  bool has_foreign_token(const RecordSet& records) const;
  bool has_source_bootstrap_id(const RecordSet& records) const;
  // Whether the source has every command up to `command_index` of the history of `records`, which are related.
  bool has_source_applied(const RecordSet& records, CommandIndex command_index) const;

  const replica::MemberRestore& restore_;
  const replica::StoreSummary& source_;
  std::vector<replica::StoreSummary> stores_;
  std::vector<replica::StoreSummary> store_copies_;  // The related ones that earlier restores have written.
  std::map<std::filesystem::path, RepeatedRestrictions> repetitions_;  // Of `stores_` and `store_copies_`.
  std::vector<DamagedStore> damaged_stores_;
  std::vector<SurvivingRecords> token_files_;
  // Also those with a token that the source lacks, since a replaced entry of its log may have removed that token.
  std::vector<replica::RecordedTokens> recorded_tokens_;
  std::vector<replica::CounterObservation> observations_;
  std::map<MemberId, net::Endpoint> directory_members_;
  Writes revocations_;
  std::vector<std::string> warnings_;
};

}  // namespace clustermap::server
