package coordinator_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// C32. The leader waits half a second for a member that is cut off, and the caller's time runs out meanwhile.
func TestARemovalRunsToItsEndWithoutItsCaller(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 5)
	leader := c.Leader(t)
	leaving := c.Coordinators[(leader+1)%5]
	membership := client.Service(connect(t, c, "admin"), apiv1.NewMembershipServiceClient)
	eventually(t, "the member to be listed for the agents", func() bool {
		_, err := membership.AddMember(patient(t), &apiv1.AddMemberRequest{Name: leaving.Name, Address: leaving.Raft})
		return err == nil
	})
	c.Cut((leader + 2) % 5)
	admin, member := newPlain(t, c, leader, c.Secrets.AdminToken, true), c.Members[leader]
	eventually(t, "the removal", func() bool {
		body := strings.NewReader(fmt.Sprintf(`{"name": %q}`, leaving.Name))
		request := must(http.NewRequestWithContext(patient(t), http.MethodPost, admin.base+apiv1.MembershipServiceRemoveMemberProcedure, body))(t)
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Connect-Timeout-Ms", "250")
		answer := must(admin.Do(request))(t)
		_ = answer.Body.Close()
		time.Sleep(200 * time.Millisecond)
		// On a crowded machine the call may be refused, or lose its leader.
		return answer.StatusCode != http.StatusServiceUnavailable && len(member.Stats().Replica.Members) == 4
	})
	eventually(t, "agents to be told", func() bool { return len(member.Setup().Added) == 0 })
}
