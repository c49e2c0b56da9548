#include "feed/admission.h"

#include <gtest/gtest.h>

#include "feed/access_query.h"
#include "feed/rack_authority.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "records/record_set.h"

namespace clustermap::feed {
namespace {

using Kind = Identity::Kind;

// A quarantined record decodes as a malformed one.
constexpr std::string_view kUndecodableValue = "undecodable";

TEST(Admission, UndecodableRecordIsNoDenial) {
  for (const Kind kind : {Kind::kClient, Kind::kDaemon, Kind::kAgent, Kind::kRelay}) {
    const Identity identity{.kind = kind, .name = "name"};
    RecordSet records;
    const auto get_error_code = [&] {
      const Status status =
          kind == Kind::kRelay ? check_relay_listed(records, identity.name) : authorize_identity(records, identity, 0);
      return status.error().code;
    };
    EXPECT_EQ(get_error_code(), ErrorCode::kUnauthenticated);
    records.put_record(make_identity_key(identity), kUndecodableValue);
    EXPECT_EQ(get_error_code(), ErrorCode::kUnavailable);
  }
}

TEST(Admission, RelayThatCannotDecodeItsRackAdmitsNobody) {
  RecordSet records;
  records.put_record(map::make_relay_key("top"), kUndecodableValue);
  EXPECT_FALSE(check_downstream_rack(records, "top", {.name = "vm"}));
  EXPECT_TRUE(check_downstream_rack(records, "", {.name = "vm"}));
}

TEST(Admission, VerdictRefusesARemovedRelay) {
  EpochState state{.epoch = 2};
  const pb::AccessQuery query = encode_access_query({.kind = Kind::kRelay, .name = "edge"}, /*epoch=*/1);
  EXPECT_NE(find_access_refusal(state, query), "");
  fb::RelayT relay;
  relay.name = "edge";
  relay.address = "192.0.2.1:1";
  state.records.put_record(map::make_relay_key(relay.name), map::encode_record(relay));
  EXPECT_EQ(find_access_refusal(state, query), "");
}

}  // namespace
}  // namespace clustermap::feed
