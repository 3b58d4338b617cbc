package dev.braid.ingest.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dingest.ballots=3} explores a third ballot too, which takes minutes. */
class ModelTest {
    private static final int BALLOTS = Integer.getInteger("ingest.ballots", 2);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void noPromiseIsBrokenInAnyState(int standingBallots) {
        var model = new Model(EnumSet.allOf(Rule.class), standingBallots, BALLOTS);
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes())
                .containsExactly("sealed with the batch", "sealed without a vote", "sealed without it");
    }

    @ParameterizedTest
    @EnumSource
    void aPromiseIsBrokenWithout(Rule rule) {
        assertThat(new Model(EnumSet.complementOf(EnumSet.of(rule)), 1, BALLOTS).explore())
                .isNotNull();
    }

    @Test
    void aCloseThatOutlivesItsBatchMakesNoSourceLate() {
        var model = new CloseModel(EnumSet.allOf(CloseModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes)
                .containsExactly("sealed after two lost disks", "sealed without a vote", "waits for the source");
    }

    @ParameterizedTest
    @EnumSource
    void aCloseGoesWrongWithout(CloseModel.Rule rule) {
        assertThat(new CloseModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }

    @Test
    void ofTwoOverlappingBatchesOneIsDroppedAndNeverOneThatCounts() {
        var model = new OverlapModel(EnumSet.allOf(OverlapModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes()).containsExactly("HIGH_LOSES", "LOW_LOSES", "two wait for the third");
    }

    @ParameterizedTest
    @EnumSource
    void overlappingBatchesGoWrongWithout(OverlapModel.Rule rule) {
        assertThat(new OverlapModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }

    @Test
    void aLateBatchWithAReceiptArrivesOnceAndEveryMemberKnowsWhen() {
        var model = new ArrivalModel(EnumSet.allOf(ArrivalModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes()).containsExactly("found after a loss", "sealed twice");
    }

    @ParameterizedTest
    @EnumSource
    void anArrivalGoesWrongWithout(ArrivalModel.Rule rule) {
        assertThat(new ArrivalModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }

    @Test
    void aRestartBesideAFencedMemberGoesBackOnNothing() {
        var model = new FenceModel(EnumSet.allOf(FenceModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes())
                .containsExactly(
                        "left an outdated fence for a standing one",
                        "regained from one peer in epoch 1",
                        "regained from one peer in epoch 2");
    }

    @ParameterizedTest
    @EnumSource
    void aFenceIsUnsafeWithout(FenceModel.Rule rule) {
        assertThat(new FenceModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }

    @Test
    void aBucketMovesWithNoBatchSavedTwiceAndNoSourceForgotten() {
        var model = new MoveModel(EnumSet.allOf(MoveModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes()).containsExactly("moved", "referred back", "stayed");
    }

    @ParameterizedTest
    @EnumSource
    void aMoveGoesWrongWithout(MoveModel.Rule rule) {
        assertThat(new MoveModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }

    @Test
    void aSeatMovesOrGoesBackWithNothingForgotten() {
        var model = new SeatModel(EnumSet.allOf(SeatModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes()).containsExactly("switched", "went back without the third");
    }

    @ParameterizedTest
    @EnumSource
    void aSeatsMoveIsUnsafeWithout(SeatModel.Rule rule) {
        assertThat(new SeatModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }

    @Test
    void twoCopiedLogsGoOnOnlyIfOneIsCurrent() {
        var model = new CopyModel(EnumSet.allOf(CopyModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes).containsExactly("moved together", "reported");
    }

    @ParameterizedTest
    @EnumSource
    void copiedLogsHideALossWithout(CopyModel.Rule rule) {
        assertThat(new CopyModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }

    @Test
    void aMarkShowsEveryLossOfItsWindowsAndNoOther() {
        var model = new MarkModel(EnumSet.allOf(MarkModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes).containsExactly("confirmed", "reported");
    }

    @ParameterizedTest
    @EnumSource
    void marksGoWrongWithout(MarkModel.Rule rule) {
        assertThat(new MarkModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }

    @Test
    void serialsShowEveryLostBatchAndStopNoTrioForOneOldDisk() {
        var model = new SerialModel(EnumSet.allOf(SerialModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes).containsExactly("confirmed", "reported");
    }

    @ParameterizedTest
    @EnumSource
    void serialsGoWrongWithout(SerialModel.Rule rule) {
        boolean guardsSoundTrios = EnumSet.range(
                        SerialModel.Rule.A_MERGE_SKIPS_AHEAD, SerialModel.Rule.IT_TAKES_TWO_OLD_DISKS)
                .contains(rule);
        assertThat(new SerialModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .startsWith(guardsSoundTrios ? "a sound trio is stopped" : "a batch is lost in silence");
    }

    @Test
    void aRestartIsExcusedOnlyIfItHasForgottenNothing() {
        var model = new RestartModel(EnumSet.allOf(RestartModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes).containsExactly("excused");
    }

    @ParameterizedTest
    @EnumSource
    void anExcuseIsStaleWithout(RestartModel.Rule rule) {
        assertThat(new RestartModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }

    @Test
    void noSourceThatKeepsItsWordIsGivenUpOnAndNoOtherOutstaysItsLease() {
        var model = new LeaseModel(EnumSet.allOf(LeaseModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes)
                .contains(
                        "DEAD given up on after grace",
                        "DECLARES on time",
                        "SENDS_HEADS_UPS on time",
                        "STALLS given up on after its heads-up");
    }

    @ParameterizedTest
    @EnumSource
    void aLeaseGoesWrongWithout(LeaseModel.Rule rule) {
        assertThat(new LeaseModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }

    @Test
    void noWindowExpiresEarlyAndNoBatchThatIsTooOldIsSaved() {
        var model = new ExpiryModel(EnumSet.allOf(ExpiryModel.Rule.class));
        assertThat(model.explore()).isNull();
        assertThat(model.outcomes).containsExactly("refused", "saved");
    }

    @ParameterizedTest
    @EnumSource
    void expiryGoesWrongWithout(ExpiryModel.Rule rule) {
        assertThat(new ExpiryModel(EnumSet.complementOf(EnumSet.of(rule))).explore())
                .isNotNull();
    }
}
