package inplace_test

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// timedTests hold a delay or a rate to a limit. On a crowded machine they measure the machine.
var timedTests = []func(*testing.T){
	TestACapHoldsWhileAPeersAgentIsDown,
	TestACapLowersOnlyItsOwnTenantsFloor,
	TestAClaimHoldsFromTheMomentThatItReturns,
	TestACoflowMovesBesideManyConnectionsWithLargeUnits,
	TestAConnectionInPlaceMovesSoonAfterACut,
	TestAConnectionOwesOneShortMessageAtMost,
	TestAConnectionThatLeavesTheClusterIsLeftAloneWithNoAgent,
	TestAConnectionThatNoLivingAgentKnowsGetsTheFloor,
	TestAConnectionTowardsAPausedAgentGetsTheFloor,
	TestACountInPlaceIsAtLeastWhatWasDelivered,
	TestACrowdGetsTheFloorWhileItsAgentIsDown,
	TestADeadAgentsHostGetsTheFloorOfAnExpiredLease,
	TestACrowdOfProbesStarvesNoOtherTenant,
	TestALateRefusalResetsTheServerToo,
	TestALongRetransmissionTimeoutStallsNothing,
	TestALostWindowUpdateIsRepeated,
	TestANewConnectionAtTheFloorKeepsToItsOwnTenantsCap,
	TestAShortMessageWaitsForNoTurn,
	TestADeadAgentsHostKeepsToTheFloorAsAServer,
	TestAClientWithNoAgentKeepsWithinItsServersPort,
	TestAClientWithNoAgentKeepsToItsCapOnItsServersPort,
	TestAGuardLapsesWhenItsClientsProgramsAreRemoved,
	TestShortConnectionsKeepToTheirCapWithNoAgent,
	TestEnforcingAgainTakesBackADeadAgentsGrants,
	TestASlowStartLetsNotBothTheGateAndTheKernelPay,
	TestAnIdleTenantKeepsItsCapWhenItsAgentDies,
	TestASqueezedConnectionGetsItsTenantsShare,
	TestAStarvedConnectionsCountKeepsUp,
	TestAWideShareIsPaidBesideACrowdWithJumboFrames,
	TestAWindowOpensForASegmentThatHasTimedOut,
	TestBothPortsKeepTheirCapacity,
	TestCoflowsInPlaceMoveWithoutALeader,
	TestConnectionsResumeSoonAfterACut,
	TestConnectionsSurviveALongWait,
	TestEachCoflowOfACrowdMovesEachSecond,
	TestEachCoflowOfACrowdMovesEachSecondByUnits,
	TestEachCoflowOfASmallCrowdMovesEachSecond,
	TestEveryCoflowInPlaceMovesEachSecond,
	TestFirstSegmentsFromManyHostsKeepToThePort,
	TestGoingAroundGainsNothing,
	TestListingTheAgentsOwnPortStopsNoStream,
	TestLoansKeepToThePort,
	TestManyConnectionsThatStartAtOnceKeepToThePort,
	TestNoConnectionStallsAcrossFailovers,
	TestNothingPilesUpDuringACut,
	TestOneConnectionGetsAWideShareOfAFastPort,
	TestProbesThatAreLostHideNoStall,
	TestRestingProgramsInAContainerHideNoStall,
	TestRestingReadersInPlaceHideNoStall,
	TestStandingWindowsCountAgainstThePorts,
	TestStarvedConnectionsKeepMoving,
	TestTheRecordSaysWhenBytesLeftAndNotWhenTheirAgentLooked,
	TestTheTurnsOfManyCoflowsKeepToThePort,
}

// timedNames are theirs. chooseTests fills it in.
var timedNames []string

func isTimed(t *testing.T) bool {
	test, _, _ := strings.Cut(t.Name(), "/")
	return slices.Contains(timedNames, test)
}

// chooseTests lets the Makefile run the timed tests apart from the others: SHUFFLEFAIR_TEST_TIMED may be "skip" or
// "only". Without it, all tests run. The command line's -run and -skip take precedence.
func chooseTests() {
	for _, test := range timedTests {
		name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		timedNames = append(timedNames, name[strings.LastIndex(name, ".")+1:])
	}
	pattern := "^(" + strings.Join(timedNames, "|") + ")$"
	switch choice := os.Getenv("SHUFFLEFAIR_TEST_TIMED"); choice {
	case "":
	case "skip":
		flag.Set("test.skip", pattern)
	case "only":
		flag.Set("test.run", pattern)
	default:
		panic(fmt.Sprintf(`SHUFFLEFAIR_TEST_TIMED is %q, and may be "skip" or "only"`, choice))
	}
}
