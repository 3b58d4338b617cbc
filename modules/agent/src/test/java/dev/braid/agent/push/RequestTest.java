package dev.braid.agent.push;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.ParcelInput;
import dev.braid.agent.formats.SampleId;
import dev.braid.client.Parcel;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestTest {
    /** Each byte of a message is a sample's time. */
    private static final class Times implements ParcelInput.Feed {
        @Override
        public void parse(byte[] message, Format.Sink rows) throws IOException {
            for (long millis : message) rows.sample(List.of(millis), new SampleId(1, millis));
        }

        @Override
        public long timeOf(List<Object> values, long otherwise) {
            return (Long) values.getFirst();
        }

        @Override
        public void add(List<Object> values, long ownMillis, long arrivedMillis, Parcel parcel) {}

        @Override
        public void checkColumns() {}

        @Override
        public void skipped(MalformedException cause) {}

        @Override
        public void log(String message) {}
    }

    /** Catching up takes no row from far beyond a request's end, so one that ended before its own rows would never be finished. */
    @Test
    void aRequestReachesToItsNewestSampleThoughItsLastIsOld() throws IOException {
        Request request = new Request(new byte[] {90, 100, 3}, new Times()).parse();
        assertThat(request.ownMillis(2)).isEqualTo(3);
        assertThat(request.ownMillis(Integer.MAX_VALUE)).isEqualTo(100);
    }
}
