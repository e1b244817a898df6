package clickledger.cluster.config;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Values of settings, all checked on construction. */
public final class Settings {
    private final SortedMap<String, String> texts;

    /** Fails with a {@link ConfigException} on a name that is not among {@code allowed}, or a wrong value. */
    public Settings(Map<String, String> texts, List<Setting<?>> allowed) {
        this.texts = new TreeMap<>(texts);
        this.texts.forEach((name, text) -> allowed.stream()
                .filter(setting -> setting.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new ConfigException("unknown setting " + name + "; the settings here are "
                        + allowed.stream().map(Setting::name).collect(Collectors.joining(", "))))
                .parse(text));
    }

    /** The value or the default; nothing if the setting has neither. */
    public <T> Optional<T> find(Setting<T> setting) {
        String text = texts.getOrDefault(setting.name(), setting.fallback());
        return text.isEmpty() ? Optional.empty() : Optional.of(setting.parse(text));
    }

    public <T> T get(Setting<T> setting) {
        return find(setting).orElseThrow(() -> new ConfigException("setting " + setting.name() + " is missing"));
    }

    boolean has(Setting<?> setting, String text) {
        return find(setting).equals(Optional.of(setting.parse(text)));
    }

    /** The texts that were given for some of the settings. */
    public SortedMap<String, String> texts(List<Setting<?>> wanted) {
        SortedMap<String, String> chosen = new TreeMap<>(texts);
        chosen.keySet().retainAll(wanted.stream().map(Setting::name).toList());
        return chosen;
    }
}
