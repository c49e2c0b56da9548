package clustermap

import (
	"sort"
	"sync"
	"time"
)

const avoidanceInterval = 5 * time.Second

// memberChoice decides which member a request tries first. Thread-safe.
type memberChoice struct {
	members []*member

	mutex             sync.Mutex
	lastMember        *member
	avoidanceEndTimes map[*member]time.Time
}

// orderMembers starts a write at the leader, which saves a round trip, and a read at the member that answered last.
// While the leader's address is unknown, a write starts at a member whose id is unknown, which the response reveals.
func (choice *memberChoice) orderMembers(isWrite bool) []*member {
	choice.mutex.Lock()
	defer choice.mutex.Unlock()
	leaderID, now := choice.lastMember.leaderID.Load(), time.Now()
	ranks := map[*member]int{}
	for _, member := range choice.members {
		id, seeksLeader := member.id.Load(), isWrite && leaderID != 0
		switch {
		case now.Before(choice.avoidanceEndTimes[member]) && member != choice.lastMember:
			ranks[member] = 4
		case seeksLeader && id == leaderID:
			ranks[member] = 0
		case seeksLeader && id == 0:
			ranks[member] = 1
		case member == choice.lastMember:
			ranks[member] = 2
		default:
			ranks[member] = 3
		}
	}
	members := append([]*member(nil), choice.members...)
	sort.SliceStable(members, func(left, right int) bool { return ranks[members[left]] < ranks[members[right]] })
	return members
}

func (choice *memberChoice) recordResponse(member *member) {
	choice.mutex.Lock()
	defer choice.mutex.Unlock()
	choice.lastMember = member
}

func (choice *memberChoice) avoidMember(member *member) {
	choice.mutex.Lock()
	defer choice.mutex.Unlock()
	choice.avoidanceEndTimes[member] = time.Now().Add(avoidanceInterval)
}
