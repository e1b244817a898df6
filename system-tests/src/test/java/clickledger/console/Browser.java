package clickledger.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import clickledger.support.Ports;
import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.logging.LoggingPreferences;

/** Headless Chromium, used as a person would: by the words on the page. Each step waits until it can be done. */
final class Browser implements AutoCloseable {
    private final ChromeDriver driver;
    private final Path downloads;

    /** Skips the tests if Chromium is missing. Both programs are named, so Selenium downloads nothing. */
    Browser(Path directory) throws IOException {
        downloads = Files.createDirectories(directory.resolve("downloads"));
        ChromeOptions options = new ChromeOptions()
                .setBinary(onPath("chromium"))
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync")
                .addArguments("--disable-background-networking", "--disable-component-update")
                .addArguments("--disable-dev-shm-usage", "--user-data-dir=" + directory.resolve("profile"))
                .setExperimentalOption(
                        "prefs",
                        Map.of(
                                "download.default_directory",
                                downloads.toString(),
                                "profile.default_content_setting_values.automatic_downloads",
                                1));
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox");
        }
        LoggingPreferences logs = new LoggingPreferences();
        logs.enable(LogType.BROWSER, Level.SEVERE);
        options.setCapability(ChromeOptions.LOGGING_PREFS, logs);
        driver = new ChromeDriver(driverService(), options);
    }

    /** Selenium would draw a port from among those of the tests' clusters, and might take that of a node that is down. */
    static ChromeDriverService driverService() throws IOException {
        return new ChromeDriverService.Builder()
                .usingDriverExecutable(onPath("chromedriver"))
                .usingPort(Ports.free())
                .build();
    }

    /** A live page replaces its elements, so one that has gone is looked for again. */
    static ConditionFactory soon() {
        return await().atMost(Duration.ofSeconds(60))
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(50))
                .pollInSameThread()
                .ignoreExceptionsInstanceOf(WebDriverException.class);
    }

    /** Begins anew at a node's sign-in page. */
    void start(String url) {
        resize(1360);
        if (address().startsWith("http")) {
            script("sessionStorage.clear(); localStorage.clear()");
        }
        driver.get(url + "/");
    }

    void signIn(String token) {
        type("token", token + Keys.ENTER);
    }

    void open(String page) {
        script("location.hash = arguments[0]", page);
    }

    void reload() {
        driver.navigate().refresh();
    }

    /** The steps begin on an empty page, and their tab is closed after them. */
    <T> T inAnotherTab(Supplier<T> steps) {
        String first = driver.getWindowHandle();
        driver.switchTo().newWindow(WindowType.TAB);
        try {
            return steps.get();
        } finally {
            driver.close();
            driver.switchTo().window(first);
        }
    }

    void resize(int width) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 900, "deviceScaleFactor", 1, "mobile", false));
    }

    String address() {
        return String.valueOf(driver.getCurrentUrl());
    }

    /** Follows the link or presses the button with exactly these words. */
    void click(String words) {
        act(By.xpath("(//a|//button|//option)[normalize-space()='" + words + "']"), this::hit);
    }

    /** Keeps the mouse's button down on the link or button with these words, until {@link #release}. */
    void hold(String words) {
        act(
                By.xpath("(//a|//button)[normalize-space()='" + words + "']"),
                element -> new Actions(driver).clickAndHold(element).perform());
    }

    void release() {
        new Actions(driver).release().perform();
    }

    void type(String field, String text) {
        act(By.name(field), input -> input.sendKeys(text));
    }

    void clear(String field) {
        act(By.name(field), WebElement::clear);
    }

    /** The keys that fill a date field depend on the browser's locale, so its value is set instead. */
    void setTime(String field, String reading) {
        act(By.name(field), input -> script("arguments[0].value = arguments[1]", input, reading));
    }

    void focus(String selector) {
        act(By.cssSelector(selector), element -> script("arguments[0].focus()", element));
    }

    void press(CharSequence... keys) {
        new Actions(driver).sendKeys(keys).perform();
    }

    /** Waits until the page shows all of these, with any white space counting as one space. */
    void sees(String... phrases) {
        seesIn("body", phrases);
    }

    void seesInCard(String title, String... phrases) {
        soon().untilAsserted(() -> assertThat(textOfCard(title)).contains(phrases));
    }

    String textOfCard(String title) {
        return text("section[aria-label='" + title + "']");
    }

    void seesIn(String selector, String... phrases) {
        soon().untilAsserted(() -> assertThat(text(selector)).contains(phrases));
    }

    String text(String selector) {
        return String.valueOf(script("return document.querySelector(arguments[0])?.innerText ?? ''", selector))
                .replaceAll("\\s+", " ");
    }

    void awaitLoaded() {
        soon().until(() -> driver.findElements(By.cssSelector("[aria-busy]")).isEmpty());
    }

    Object script(String body, Object... arguments) {
        return driver.executeScript(body, arguments);
    }

    String downloaded(String name) throws IOException {
        Path file = downloads.resolve(name);
        soon().until(() -> Files.exists(file) && Files.size(file) > 0);
        return Files.readString(file);
    }

    /** Uncaught exceptions and breaches of the content security policy since the last call, but no refused API calls. */
    List<String> errors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.matches("\\S+/v1/\\S* - Failed to load resource.*"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private void act(By locator, Consumer<WebElement> action) {
        soon().untilAsserted(() -> action.accept(driver.findElement(locator)));
    }

    /**
     * The driver aims and then presses, and reports no miss if a part that has just loaded moves the element in between. So a miss is kept
     * from the page, and fails here.
     */
    private void hit(WebElement element) {
        script("""
                const target = arguments[0].closest('select') ?? arguments[0];
                removeEventListener('click', window.judgePress, true);
                window.isMissed = true;
                window.judgePress = (event) => {
                    window.isMissed = !target.contains(event.target);
                    if (!window.isMissed) return;
                    event.preventDefault();
                    event.stopPropagation();
                };
                addEventListener('click', window.judgePress, {capture: true, once: true})""", element);
        element.click();
        assertThat(script("return window.isMissed"))
                .as("whether the press missed")
                .isEqualTo(false);
    }

    private static File onPath(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst()
                .orElseGet(() -> skipForLackOf(program));
    }

    /** Maven counts skipped tests without showing why, so the reason is printed too. */
    private static File skipForLackOf(String program) {
        String reason = "Skipping the console's tests, which need " + program
                + " on the PATH. On Debian: apt-get install chromium chromium-driver";
        System.err.println(reason);
        return abort(reason);
    }
}
