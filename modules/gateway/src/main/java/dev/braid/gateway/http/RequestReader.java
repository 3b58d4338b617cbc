package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's bytes into heads and pieces of bodies. Netty's decoder reads every head that is new. One that it has
 * read before is only recognised, and its body is then just so many bytes.
 */
final class RequestReader {
    private static final HttpDecoderConfig DECODING =
            new HttpDecoderConfig().setMaxChunkSize(1 << 20).setInitialBufferSize(256);

    private KnownHeads knownHeads;

    /** The head that this connection is most likely to send. */
    private @Nullable KnownHead usual;

    private @Nullable KnownHead unremembered;

    /** Only while it reads a request. */
    private @Nullable Decoder decoder;

    private boolean isInAHead;
    private long declaredBytes;
    private @Nullable String mark;

    /** Of a recognised request's body. */
    private long remainingBytes;

    private @Nullable HttpError failure;

    RequestReader(KnownHeads knownHeads) {
        this.knownHeads = knownHeads;
    }

    /** A known head brings its route along, which belongs to one loop. */
    RequestReader movedTo(KnownHeads others) {
        knownHeads = others;
        usual = unremembered = null;
        return this;
    }

    /** Null if more bytes are needed. */
    @Nullable
    Request head(ByteBuf input) {
        unremembered = null;
        mark = null;
        if (decoder != null) return decodeHead(decoder, input);
        KnownHead known = usual;
        KnownHead.Blanks blanks = known == null ? null : known.read(input);
        if (blanks == null && (known = knownHeads.find(input)) != null) blanks = known.read(input);
        if (known == null || blanks == null) return decodeNewHead(input);
        usual = known;
        declaredBytes = remainingBytes = blanks.length();
        mark = blanks.mark();
        return known.request;
    }

    /** Of the last head's body. Negative if it comes in chunks. */
    long declaredBytes() {
        return declaredBytes;
    }

    /** See {@link Exchange#mark}. */
    @Nullable
    String mark() {
        return mark;
    }

    /** Has the last head recognised from now on, on any connection. */
    void rememberHead() {
        if (unremembered == null) return;
        knownHeads.add(unremembered);
        usual = unremembered;
        unremembered = null;
    }

    /** The next part of the body, which the caller releases. Null if more bytes are needed. */
    @Nullable
    ByteBuf piece(ByteBuf input) {
        if (decoder != null) return decodePiece(decoder, input);
        if (remainingBytes > 0 && !input.isReadable()) return null;
        int length = (int) Math.min(remainingBytes, input.readableBytes());
        remainingBytes -= length;
        return input.readSlice(length).retain();
    }

    boolean isInAHead() {
        return isInAHead;
    }

    boolean isBetweenRequests() {
        return decoder == null && remainingBytes == 0;
    }

    /** Why nothing more can be read, if so. */
    @Nullable
    HttpError failure() {
        return failure;
    }

    private @Nullable Request decodeNewHead(ByteBuf input) {
        int start = input.readerIndex();
        decoder = new Decoder();
        Request request = decodeHead(decoder, input);
        if (request != null && request.isBatch && declaredBytes >= 0)
            unremembered = KnownHead.of(request, input.slice(start, input.readerIndex() - start), declaredBytes);
        return request;
    }

    private @Nullable Request decodeHead(Decoder from, ByteBuf input) {
        HttpObject next = from.next(input);
        isInAHead = next == null;
        if (next == null) return null;
        if (isMalformed(next)) return Request.UNREADABLE;
        var head = (HttpRequest) next;
        declaredBytes = HttpUtil.isTransferEncodingChunked(head) ? -1 : HttpUtil.getContentLength(head, 0L);
        return new Request(head);
    }

    private @Nullable ByteBuf decodePiece(Decoder from, ByteBuf input) {
        HttpObject next = from.next(input);
        if (next == null || isMalformed(next)) return null;
        if (next instanceof LastHttpContent) decoder = null;
        return ((HttpContent) next).content();
    }

    /** The decoder's own message could quote a token. */
    private boolean isMalformed(HttpObject part) {
        if (part.decoderResult().isSuccess()) return false;
        failure = part.decoderResult().cause() instanceof TooLongFrameException
                ? new HttpError(431, "the request's address or headers are too long")
                : new HttpError(400, "this is not a well-formed HTTP request");
        ReferenceCountUtil.release(part);
        return true;
    }

    /** Netty's decoder outside a pipeline, so that it takes no byte past its request. */
    private static final class Decoder extends HttpRequestDecoder {
        private final List<Object> parts = new ArrayList<>(2);

        Decoder() {
            super(DECODING);
        }

        @Nullable
        HttpObject next(ByteBuf input) {
            for (int before = -1; parts.isEmpty() && input.isReadable() && input.readerIndex() != before; ) {
                before = input.readerIndex();
                try {
                    decode(null, input, parts);
                } catch (Exception unexpected) {
                    throw new DecoderException(unexpected);
                }
            }
            return parts.isEmpty() ? null : (HttpObject) parts.removeFirst();
        }
    }
}
