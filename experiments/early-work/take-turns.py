#!/usr/bin/env python3
"""Run in a scratch copy, after benchmarks/window-trace/instrument.py. Windows then take turns, by their number modulo 4 or as -Dturns lists them:
0 does nothing early, 1 folds, 2 also guesses at the site, and 3 also sends guesses ahead. In turn 4 every guess lacks a batch, and so misses."""
import glob, sys

def edit(file, old, new):
    path, = glob.glob(f'modules/*/src/main/java/dev/braid/{file}.java')
    text = open(path).read()
    if old not in text: sys.exit(f'{file} no longer has: {old}')
    open(path, 'w').write(text.replace(old, new, 1))

AT, TURN = 'dev.braid.wire.Trace.at', 'dev.braid.wire.Trace.turn'
edit('wire/Trace', '    static {', '''    private static final String TURNS = System.getProperty("turns", "0123");
    public static int turn(long window) { return TURNS.charAt((int) (window % TURNS.length())) - '0'; }
    static {''')
edit('replica/site/SiteStage', 'return isReadAtOnce', f'return {TURN}(window) > 0 && isReadAtOnce')
edit('replica/site/Previewer', 'boolean guesses = ', f'boolean guesses = {TURN}(window) > 1 && ')
edit('replica/site/Previewer', 'batches.addAll(preview.batches());',
     f'batches.addAll(preview.batches()); if ({TURN}(window) == 4 && !preview.batches().isEmpty() && batches.size() == preview.batches().size()) batches.removeLast();')
edit('replica/output/Outlets', 'public void guess(Frame guess) {',
     f'public void guess(Frame guess) {{ {AT}("guessed", code.query().id() + "/" + stage, guess.window(), 0); if ({TURN}(guess.window()) < 3) return;')
edit('replica/site/Fold', 'stage.guessing.hit();', f'stage.guessing.hit(); {AT}("hit", "site", window, 0);')
edit('replica/site/Fold', '} else stage.guessing.missed();', f'}} else {{ stage.guessing.missed(); {AT}("miss", "site", window, 0); }}')
edit('replica/site/Fold', 'guesses.clear();', f'guesses.keySet().forEach(_ -> {AT}("miss", "site", window, 0)); guesses.clear();')
edit('replica/run/StageRun', 'assignment.guessing.hit();', f'assignment.guessing.hit(); {AT}("hit", "later", next, 0);')
edit('replica/run/StageRun', 'if (assumptions != null) assignment.guessing.missed();',
     f'if (assumptions != null) {{ assignment.guessing.missed(); {AT}("miss", "later", next, 0); }}')
edit('results/FrameReceiver', 'listener.rendered(window, stored);', f'listener.rendered(window, stored); {AT}("result", code.query().name(), window, {TURN}(window));')
