package dev.braid.cluster.paxos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PaxosTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aPromiseShutsOutLowerBallots() {
        Ballot low = Ballot.NONE.next(random);
        Acceptor<String> state = Acceptor.<String>blank().promise(low.next(random));
        assertThat(state.promise(low)).isSameAs(state);
        assertThat(state.accept(low, "late")).isSameAs(state);
    }

    @Test
    void aMajorityWithoutTheProposerDoesNotCount() {
        var proposal = new Proposal<Integer, String>(Ballot.NONE.next(random), 0, 3);
        Acceptor<String> promised = Acceptor.<String>blank().promise(proposal.ballot());
        proposal.hear(1, promised);
        proposal.hear(2, promised);
        assertThat(proposal.promised()).isFalse();
        proposal.hear(0, promised);
        assertThat(proposal.pick(() -> "wish")).isEqualTo("wish");
    }

    @Test
    void mergingKeepsTheHighestPromiseAndVoteAndSurvivesEncoding() {
        Ballot first = Ballot.NONE.next(random);
        Ballot second = first.next(random);
        Acceptor<String> merged = Acceptor.<String>blank()
                .promise(second)
                .merge(Acceptor.<String>blank().accept(first, "a"));
        var out = new WireWriter();
        merged.write(out, WireWriter::text);
        assertThat(Acceptor.read(new WireReader(out.toBytes()), WireReader::text))
                .isEqualTo(new Acceptor<>(second, first, "a"));
    }

    @Test
    void racingProposersChooseOneValue() {
        int decided = 0;
        for (int run = 0; run < 2000; run++) {
            Set<String> chosen = race(run % 2 == 0 ? 3 : 5);
            assertThat(chosen).hasSizeLessThan(2);
            decided += chosen.size();
        }
        assertThat(decided).isGreaterThan(1000);
    }

    private Set<String> race(int members) {
        var states = new ArrayList<Acceptor<String>>(Collections.nCopies(members, Acceptor.blank()));
        var proposals = new ArrayList<Proposal<Integer, String>>();
        var chosen = new HashSet<String>();
        for (int step = 0; step < 300; step++) {
            if (proposals.isEmpty() || random.nextInt(15) == 0) {
                int self = random.nextInt(members);
                proposals.add(new Proposal<>(states.get(self).promised().next(random), self, members));
            }
            var proposal = proposals.get(Math.max(0, proposals.size() - 1 - random.nextInt(3)));
            int member = random.nextInt(members);
            String value = proposal.value();
            Acceptor<String> state = states.get(member);
            states.set(
                    member, value == null ? state.promise(proposal.ballot()) : state.accept(proposal.ballot(), value));
            proposal.hear(member, states.get(member));
            if (proposal.promised()) proposal.pick(proposal.ballot()::toString);
            if (proposal.chosen()) chosen.add(Objects.requireNonNull(proposal.value()));
        }
        return chosen;
    }
}
