package dev.braid.lambdas;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Each kind of lambda and method reference, and what it gives. */
public final class Lambdas implements Supplier<List<Object>> {
    private record Name(String text) {}

    private interface Greeter {
        default Supplier<String> greeting() {
            return () -> "hello, " + whom();
        }

        String whom();
    }

    private final List<Object> results = new ArrayList<>();

    @Override
    @SuppressWarnings("unchecked")
    public List<Object> get() {
        long wide = 1L << (40 + results.size());
        double half = 0.5 + results.size();
        LongBinaryOperator capturing = (a, b) -> wide + (long) (a * half) - b + results.size();
        Function<String, Name> privateConstructor = Name::new;
        Function<Name, String> unbound = Name::text;
        Consumer<Object> droppingTheResult = results::add;
        Supplier<List<String>> staticOfAnInterface = List::of;
        Supplier<String> privateMethod = this::secret;
        Supplier<Boolean> ofTheSuperclass = () -> super.equals(results);
        Greeter greeter = () -> "world";
        Function<String, Integer> boxing = String::length;
        LongSupplier widening = results::size;
        Function<?, String> checked = (String text) -> "no cast";

        results.add(capturing.applyAsLong(10, 3));
        results.add(privateConstructor.andThen(unbound).apply("ams"));
        droppingTheResult.accept(staticOfAnInterface.get());
        results.add(privateMethod.get());
        results.add(ofTheSuperclass.get());
        results.add(greeter.greeting().get());
        results.add(boxing.apply("four"));
        results.add(widening.getAsLong());
        try {
            results.add(((Function<Object, String>) checked).apply(1));
        } catch (ClassCastException refused) {
            results.add("refused");
        }
        return results;
    }

    private String secret() {
        return "after " + results.size();
    }
}
