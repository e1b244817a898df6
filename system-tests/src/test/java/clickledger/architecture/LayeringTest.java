package clickledger.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameStartingWith;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.archive.DayRebuild;
import clickledger.core.io.FileStore;
import clickledger.core.replica.ShardId;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.GivenClassesConjunction;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Holds the boundaries on which determinism and the recount's independence rest. */
class LayeringTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("clickledger");

    private static final Pattern OUTSIDE_WORLD = Pattern.compile("""
            java\\.lang\\.System\\.(currentTimeMillis|nanoTime|getenv|getProperty|identityHashCode).*
            | java\\.lang\\.(Thread|Runtime|ProcessBuilder)\\..*
            | java\\.lang\\.Math\\.random.*
            | java\\.time\\.(\\w+\\.now|Clock|ZoneId\\.systemDefault).*
            | java\\.util\\.(Splittable)?Random\\.<init>\\(\\)
            | java\\.util\\.(UUID\\.randomUUID|Timer).*
            | java\\.util\\.concurrent\\.(ThreadLocalRandom|Executors|ForkJoinPool).*
            | java\\.util\\.concurrent\\.CompletableFuture\\.(\\w*Timeout|delayedExecutor).*
            | java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\((?!.*Executor).*
            | java\\..*\\.parallel(Stream|Sort)?\\(.*
            | java\\.security\\.SecureRandom.*
            | java\\.(net|nio\\.file|nio\\.channels)\\..*
            | java\\.io\\.(File|RandomAccessFile).*
            """, Pattern.COMMENTS);

    private static final Pattern FORMAT_NUMBER =
            Pattern.compile(".*\\.(formatVersion|newestFormat|clusterFormat|FormatVersion\\.newest)\\(\\)");

    private static final Pattern COMMON_POOL = Pattern.compile("""
            java\\.util\\.concurrent\\.ForkJoinPool\\.commonPool.*
            | java\\.util\\.concurrent\\.Completable\\w+\\.(\\w+Async|delayedExecutor)\\((?!.*Executor).*
            | .*\\.parallel(Stream|Sort)?\\(.*
            """, Pattern.COMMENTS);

    private static final Pattern NEW_THREADS = Pattern.compile("""
            java\\.util\\.concurrent\\.(Executors\\.new|\\w*ThreadPoolExecutor\\.<init>).*
            | java\\.lang\\.Thread(\\$Builder.*\\.start|\\.startVirtualThread)\\(.*
            | .*\\.NodeThreads\\.perTask\\(.*
            """, Pattern.COMMENTS);

    private static final Pattern OWNING = Pattern.compile(".*\\.NodeThreads\\.own\\(.*");

    @Test
    void eachModuleUsesOnlyThoseBelowIt() {
        layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("raft")
                .definedBy("clickledger.raft..")
                .layer("blocks")
                .definedBy("clickledger.blocks..")
                .layer("core")
                .definedBy("clickledger.core..")
                .layer("storage")
                .definedBy("clickledger.storage..")
                .layer("recount")
                .definedBy("clickledger.recount..")
                .layer("cluster")
                .definedBy("clickledger.cluster..")
                .layer("server")
                .definedBy("clickledger.server..")
                .layer("client")
                .definedBy("clickledger.client..")
                .layer("load generator")
                .definedBy("clickledger.bench.traffic..", "clickledger.bench.run..", "clickledger.bench.check..")
                .layer("benchmark rig")
                .definedBy("clickledger.bench.rig..")
                .layer("cli")
                .definedBy("clickledger.cli..")
                .whereLayer("raft")
                .mayNotAccessAnyLayer()
                .whereLayer("blocks")
                .mayNotAccessAnyLayer()
                .whereLayer("core")
                .mayOnlyAccessLayers("blocks")
                .whereLayer("storage")
                .mayOnlyAccessLayers("blocks", "core")
                .whereLayer("recount")
                .mayNotAccessAnyLayer()
                .whereLayer("cluster")
                .mayOnlyAccessLayers("raft", "blocks", "core", "storage")
                .whereLayer("server")
                .mayOnlyAccessLayers("blocks", "core", "storage", "recount", "cluster")
                .whereLayer("client")
                .mayOnlyAccessLayers("blocks")
                .whereLayer("benchmark rig")
                .mayNotBeAccessedByAnyLayer()
                .whereLayer("load generator")
                .mayOnlyAccessLayers("client")
                .check(PRODUCT);
    }

    @Test
    void replicaLogicAndItsStorageHaveNoClockThreadFileSocketOrUnseededRandomness() {
        deterministicClasses()
                .should()
                .accessTargetWhere(describe(
                        "it reaches the outside world",
                        (JavaAccess<?> access) -> OUTSIDE_WORLD
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .check(PRODUCT);
    }

    /** Its folder gains a thousand files a day, for ever. Only the files of a manifest that no replica has can't be found otherwise. */
    @Test
    void aClickShardNeverListsAllItsFiles() {
        noClasses()
                .that()
                .resideInAnyPackage("..core.clicks..", "..storage.ids..", "..storage.verdicts..", "..storage.archive..")
                .and()
                .doNotBelongToAnyOf(DayRebuild.class)
                .should()
                .callMethod(FileStore.class, "list")
                .check(PRODUCT);
    }

    @Test
    void nothingUsesTheCommonPool() {
        noClasses()
                .should()
                .accessTargetWhere(describe(
                        "it runs on the common pool",
                        (JavaAccess<?> access) -> COMMON_POOL
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .check(PRODUCT);
    }

    /** Or a node that has been closed could go on writing. The exceptions are the process's, a command's, or read one piece of an open file. */
    @Test
    void aNodeKnowsThePoolsAndThreadsOfItsParts() {
        assertThat(PRODUCT.stream()
                        .filter(type -> type.getName().matches("clickledger\\.(cluster|server)\\..*"))
                        .filter(type -> calls(type, NEW_THREADS) && !calls(type, OWNING))
                        .map(JavaClass::getSimpleName))
                .as("the classes that must give their pools to NodeThreads.own")
                .isSubsetOf("NodeThreads", "GivingWay", "RenderPool", "Restore", "SourcesCsv");
    }

    private static boolean calls(JavaClass type, Pattern target) {
        return type.getAccessesFromSelf().stream()
                .anyMatch(access ->
                        target.matcher(access.getTarget().getFullName()).matches());
    }

    @Test
    void onlyTheEntrancesForOldDataKnowTheMigration() {
        noClasses()
                .that()
                .resideOutsideOfPackages("..migration..", "..cluster.backup..", "..server.node..")
                .and()
                // Readers of the feed keep their cursors for ever.
                .haveNameNotMatching(".*\\.FeedCursor(\\$.*)?")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("..migration..")
                .check(PRODUCT);
    }

    /** All other code names what it waits for in {@code FormatGate}, where it can be found and, a release later, deleted. */
    @Test
    void onlyTheUpgradeItselfReadsTheFormatVersion() {
        noClasses()
                .that()
                .resideOutsideOfPackages("clickledger.simulation..", "clickledger.testkit..")
                .and()
                .haveNameNotMatching(
                        ".*\\.(Header|ReplicaContext|InstanceContext|Directory|ClusterDefinition|Roster(Change|Copy|Keeper)?|OldFormatFence"
                                + "|Upgrade(Routes)?|NodeRoutes|OfflineReplica)(\\$.*)?")
                .should()
                .accessTargetWhere(describe(
                        "it gives a format version",
                        (JavaAccess<?> access) -> FORMAT_NUMBER
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .check(PRODUCT);
    }

    @Test
    void thePackagesOfAModuleHaveNoCycles() {
        slices().assignedFrom(new Features())
                .should()
                .beFreeOfCycles()
                .ignoreDependency(resideInAPackage("..core.model"), nameStartingWith(ShardId.class.getName()))
                .check(PRODUCT);
    }

    /** A module's packages. Deeper ones count with their parent, except the parts of clicks and admin. */
    private static final class Features implements SliceAssignment {
        private static final Pattern FEATURE = Pattern.compile("clickledger\\.\\w+(\\.clicks|\\.admin)?(\\.\\w+)?");

        @Override
        public SliceIdentifier getIdentifierOf(JavaClass type) {
            Matcher feature = FEATURE.matcher(type.getPackageName());
            return feature.lookingAt() && (feature.group(1) != null || feature.group(2) != null)
                    ? SliceIdentifier.of(feature.group())
                    : SliceIdentifier.ignore();
        }

        @Override
        public String getDescription() {
            return "features";
        }
    }

    private static GivenClassesConjunction deterministicClasses() {
        return noClasses()
                .that()
                .resideInAnyPackage(
                        "clickledger.raft..",
                        "clickledger.blocks..",
                        "clickledger.core..",
                        "clickledger.storage..",
                        "clickledger.cluster.group..",
                        "clickledger.cluster.health..",
                        "clickledger.cluster.life..",
                        "clickledger.cluster.log..")
                .and()
                .resideOutsideOfPackage("clickledger.storage.disk..");
    }
}
